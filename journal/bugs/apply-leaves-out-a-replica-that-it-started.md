# `apply` said that a replica which it had just started "is down, and was left out"

**Found by** an independent test of the operator's tools, which gave a dead machine a new address. The replica came up, and nothing was lost.

**Cause.** `apply` restarts processes with old settings straight after it has sent the file. That step names each replica that does not answer, and a new one may not listen yet.

**Fix.** `apply` says so only if the replica's machine does not answer. It waits for the others next, and fails if one stays down.

**Test.** `TestTwoDeadMachinesOfFiveAreReplacedAtNewAddresses`.

# Two dead machines of five could not be replaced at new addresses

**Found by** an independent test of the operator's tools. The two had held most of a three-replica shard. `apply` refused for the five-replica lease shard, and `recover` because only one replica answered.

**Cause.** A replica could start empty at a new address only while all others of its shard voted, so each of the two blocked the other.

**Fix.** Replicas that are down, and whose machines have new directories, go together while the shard commits without them, as in a move. One that still votes at its old address needs all others, as before.

**Test.** `TestTwoDeadMachinesOfFiveAreReplacedAtNewAddresses`.

**Still open.** The same test saw `apply` say "is down, and was left out" of a replica that it had just started at a new address. It looks for processes to restart before that one listens. It waits for it afterwards, so only the message is wrong.

# `recover` failed just after a replica's start

**Found by** running the tests on a machine with a load of 700. `TestAReplicaThatHasJustMovedIsRebuiltBesideADeadPeer` failed once, and then in 1 run of 12.

**How it showed.** A machine is started with a new directory, as `status` advises, and `recover` is run at once. It exits 1: a replica has not opened its log. The disk took 3 s to make an empty one.

**Cause.** The refusal is right, since that log may be the most current. But the command looked for only 2 s. Many tests start a replica and recover at once, and so would a script.
We had first made two of those tests wait, which left the rest.

**Fix.** `recover` waits up to 30 s for closed logs, as it does for an election. The restart of a stripe whose leader was told to stand down still does not wait, since that order runs out.

**Cost.** Beside a log that cannot be read, the refusal comes 30 s later.

**Test.** `TestRecoverWaitsForALogThatIsBeingRead`.

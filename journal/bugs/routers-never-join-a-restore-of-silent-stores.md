# A machine with only routers did not join a restore while its old stores were silent

**Found by** an independent tester of the fix for trial restores, which caused it.

**How it showed.** The stores were frozen, and restored at new addresses. The apiserver's machine had not joined after 50 s. In the last release it took 4 s.

**Cause.** Silence never counted as the end of a cluster, since a trial's claim would otherwise win at the first partition. But machines that have lost power are silent.

**Fix.** What marks a trial is that both clusters have run at once. A machine that sees that records the trial's lineage on its disk, and no silence hands it to that one.
Any other restore gets it after 10 s in which most old stores, and all their replicas, have not answered.

**Left.** A trial that keeps the live cluster's `id` and names its machine, both against the manual, takes that machine if it is cut off from its stores ever since the trial began. The machine then sees just what it sees in a real restore.

**Tests.** `TestRoutersJoinARestoreThoughTheirOldStoresAreSilent`. `TestATrialRestoreTakesNoMachineOfALiveCluster` now freezes the stores for longer than that, and restarts the machine.

**Cost.** The machine joins about 10 s later than in the last release.

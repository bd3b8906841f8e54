# A known trial took the live routers while their stores rebooted

**Found by** an independent tester of [the fix before](routers-never-join-a-restore-of-silent-stores.md).

**How it showed.** A machine with only routers had noted a restore as a trial. Two live stores were killed, and started 15 s later. The live endpoints then answered from the backup, and acknowledged a write.

**Cause.** The note counted only while the stores were silent. A store that reboots refuses connections, which passed for the end of the cluster.

**Fix.** A machine leaves for a known trial only if one of its old stores has gone over to it. No length of absence will do, since a power cut can stop all the stores for any time.

**Test.** `TestATrialRestoreTakesNoMachineOfALiveCluster` had required the bug: it stopped the stores, and expected the routers to join the trial. It now requires that they stay, and that they join with a new directory.
`TestRoutersJoinARestoreThatBeganAfterTheirOldStoresStopped` takes over the case of stopped stores.

**Cost.** An operator who restores on new machines first, and stops the old stores afterwards, must give each machine with only routers a new directory. The machine says so, and the manual's steps ask for that anyway.

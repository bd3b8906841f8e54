# A trial restore took the routers of a live cluster

**Found by** an independent tester.

**How it showed.** A backup was tried on three other machines, with a file that still listed the apiserver's machine. Its routers served the backup's values, and a write that they acknowledged was lost with the trial.

**Cause.** A machine joined any later lineage with the same members, which is always so for one without replicas. One with other members stopped its routers, so a trial could also stop a live store's.

**Fix.** A machine gives up its lineage only on a sign from that lineage's own stores: one has gone over to the restore, or most have refused connections for 5 s, or have new directories. The manual has steps for a trial, with a new `id`.

Rejected: stay only while the own catalog has a leader. A trial keeps claiming, so the first election or partition would hand the machine over.

**Still open.** Machines that were down for a restore, and that its file does not name, are a working cluster when most of them return. They see just what a live cluster sees beside a trial, so no rule can stop one and spare the other. `TestMachinesThatARestoreNeverReaches` marks it.

**Test.** `TestATrialRestoreTakesNoMachineOfALiveCluster`, which also freezes the live stores, and `TestATrialRestoreByTheManual`.

**Cost.** After a real restore onto new addresses, with the old stores silent, a machine that kept its directory does not join until that is moved aside, as the manual's steps ask anyway. `status` says so.

# Restores made machines miss denials, or ignore their peers

**Found by** an independent test of [the fix that tells restores apart by epoch](old-machines-take-over-a-restore.md). That fix caused the first two, and made the third worse.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a cluster that was once restored, an upgraded machine missed a denial, and `restart --together` was refused | The last release's supervisors tell no epoch, which was taken for the earliest | Their replicas are asked for it | `TestAnUpgradedMachineLearnsFromTheLastReleasesSupervisorsAfterARestore` |
| A backup was tried out on a spare machine, and a machine with a new disk was never rebuilt | Any one answer with a later epoch silenced all others | Only a machine that the asker's file gives replicas can do that. Commands count those of the newest file and the operator's | `TestATrialRestoreOnASpareMachineStopsNoRebuild` |
| A restore was begun on one machine and given up. It kept the backup's file, and the next new disk followed it, past a denial or a split | The epoch outlived the logs that it was read from | A machine that starts with none of its replicas' files forgets it, unless it is the only one with replicas | `TestARestoreThatWasGivenUpLeavesNoMark` |
| A machine with only a router was restored last, and missed a denial | It took the others' later file for the abandoned one | With no replica it has nothing to restore, and starts as a new directory | `TestAMachineWithoutReplicasTakesADenialThatFollowsARestore` |
| Such a machine missed a restore and then a denial | Its generation was no lower than the cluster's | It takes the file that most machines with replicas run in a later epoch, or at its own generation with a further denial | The same |

**Cost.** A request to each replica of an earlier release's supervisor, whenever that is asked. A router on a machine without replicas starts after a restore only once most machines of some shard answer.

**Limits**, by reading. A restore that is given up keeps its epoch if the replicas' directories are emptied one at a time, with rebuilds in between: wipe the machine's whole directory.
Until then that machine follows the backup's rules.

# Machines of one cluster took each other for left behind by a restore

**Found by** an independent test of the operator's tools. Both are faults in [the rule that tells restores apart by epoch](old-machines-take-over-a-restore.md).

| How it showed | Cause |
|---|---|
| Six of seven machines were restored, an `apply` ran, and the seventh was restored. It kept the old file for good and took denied puts. Every later change was refused, with advice to wipe the six | Each machine's epoch is from its own clock, and only machines with one generation shared it |
| The upgrade from 29af93a was refused, with advice to wipe a sound machine. One shard had once been recovered, and a move was unfinished | An earlier release's machine has the epoch of its own logs, and a recovery raises that in one shard |

Both took any later epoch for a later restore. Now an epoch counts against a machine only if a restore really lies between the two.

**Fix.** A restored machine notes its layout and the other machines with replicas. Until each has answered in its epoch, it takes the epoch of any machine with that layout, whatever the generations are.
A machine that is restored tells the others its epoch, and asks them for denials, before it starts its routers.

The heritage also says which epoch is known to be a restore's. A later one, which can only be from an earlier release's logs, is checked against the shards:
a restore begins an epoch in all of them, so there has been none since the epoch of any shard that commits.
A machine that has just handed its last replica over has no log to show. Commands accept its file if that replica's shard commits by the older one, since a restored shard starts only when all its replicas run.

The refusal now says to keep the old directories.

Dropped on paper:

| Option | Why not |
|---|---|
| Refuse `apply` until every machine is restored | Needs the same list of machines, and a way around it for one that is dead |
| Take the epoch from the backup | Two restores of one backup would share it, and an older backup could not be restored after a newer |
| Machines that were restored with one layout share their epoch for ever | One that a second restore with that layout leaves behind would look current |
| Check every epoch against the shards | A restore that has not reached every shard would follow the old machines. One whose last machine has a replica of every shard would still split |
| Go by the default shard's epoch | A machine with no replica of it has none |

**Tests.** `TestAMachineThatIsRestoredAfterAnApplyFollowsTheOthers`, `TestAnUpgradeTakesNoRecoveryForARestore`, `TestAnUpgradedMachineWhoseShardWasRecoveredLearnsWhatItMissed`.

**Cost.** A restored machine's routers start once most machines of some shard answer. In an upgraded cluster, a supervisor asks every replica for its status in each round in which it hears an earlier epoch than the latest.

**Two more faults.** An independent test of this fix showed them. Each is mended where some machine that answers can tell, and the rest of each has a marked test.

| How it shows | Cause | Test |
|---|---|---|
| A machine that has run with the restored ones, even with an empty directory, is restored with the first file after an `apply`. It keeps that file and takes denied puts, and changes are refused (4 runs of 4, as before this fix) | The others stopped awaiting it once it had their epoch, so its restore counts as a later one of the whole cluster | `TestAMachineThatIsRestoredAgainAfterAnApply` |
| A restore lacks one machine, has an `apply`, and is done again. A machine with its directory from the first passes for current, and the others enforce its file's denial (3 runs of 3, new with this fix) | It still awaits the missing machine, and takes its epoch from the second restore | `TestAMachineFromAnUnfinishedRestoreIsLeftBehindByTheNext` |

**The first** is now refused. A machine tells which others it awaits, and a restore stops if most other machines with replicas answer with a later file and do not await it.
The message gives both ways on: restore with their file, or stop them if the whole cluster is to be restored. The cost is that such a restore must begin by stopping the old machines.

An independent test found that this refusal left no file to restore with after a split, since the current one has a shard that the backup lacks.
While most other machines run the same file, the restore now does without the shards that were split off others' shards. With those machines away it is refused as before, since a whole cluster would lose the keys that moved.
A shard that was itself split is still refused: in the backup it has keys that are now another's. So is a machine that has got a replica of the new shard. Taking the older file would bring back the first fault.
`TestAMachineIsRestoredAfterASplit` shows the fix, and marks the shard that was itself split.

**For the second,** a restored machine tells the epochs that it and its fellows were restored in, while it awaits any other. A machine stops awaiting once it is told, with an older file, that most of those that it had heard, and two at least, have a later one.
One is not enough, since it may only have lost its disk. At first each machine told only its own epoch, and the fault stayed while the fellows were away. Now the machine that was missing tells of them.

| Option, not built | Why not |
|---|---|
| Await a machine for longer | Mends the first, and widens the second |
| Have the machine take the later file, in place of refusing | The first machine of a new restore of the whole cluster would take the old cluster's rules |

**Still open,** since in each case the machines see the same as in one that needs the opposite answer.

| Case | Looks the same as |
|---|---|
| The machine is restored with the first file while the others are away, and they return | The first machine of a new restore, when those that it left behind return |
| The second restore has reached only the machine that the first one lacked, or that one has not heard the others | That machine's late restore in the first |

Only the operator knows which was meant. A whole fix needs a name for each restore that its machines share, which neither the backup nor the layout gives.
The refusal of changes in the first case begins with the way on, which is to restore the one machine with the current file. It and the replicas' advice on mixed restores say to move directories aside.

**Limits**, by reading. A machine that is restored late with a file that has its replicas elsewhere than the first restore's, and is older than the cluster's, still counts as a later restore unless most of the others answer.
Shards that were split off are no witnesses, so a recovery of all the others by an earlier release still looks like a restore to a machine that missed it.

A split of [a listed prefix](a-split-prefix-bars-a-restore.md) still barred such a restore.

A restore makes every replica of its machine, so it is refused where one of those belongs to a shard that runs. A shard whose only replica was there cannot be restored alone. `TestALoneReplicaIsRestoredBesideOneOfAShardThatRuns` marks it.

[The catalog](../the-catalog.md) has since given each restore one name, so their rules no longer mix.

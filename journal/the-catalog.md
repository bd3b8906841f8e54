# The catalog

**Problem.** Nobody owned the cluster's file. Supervisors passed copies around and voted on which was true, and a command was the controller for as long as its terminal lived.
That code was outside the simulation, and gave 43 of the last 317 bugs. Nothing could heal, since nothing ran when no operator did.

## Where the record lives

Only the last option was built, so the others are judged by argument.

| Option | For | Against |
|---|---|---|
| A hidden shard, as first designed | No new protocol. It has Txn, watches and the distrust of old disks | Its replicas are processes that a supervisor starts from the very file that they hold. To move one takes the controller, which needs that shard. Machines would still need a second way to get copies, and `keyspace up` three more processes and their ports |
| The `default` shard | Nothing new at all | Clients' traffic and restores would reach the record, and a repair of that shard would need that shard |
| etcd's Raft inside the supervisor | A library | A log, snapshots and changes of members for one value. The recovery of a distrusted disk would be written a second time |
| **One value, with a decree of Paxos for each revision** | About 500 lines with no I/O. The message that commits a revision also carries it to every machine, and is their heartbeat. Any set of voters can follow any other in one step | Our own protocol. Each revision sends the whole state to each machine, though one that is slow skips revisions |

## Why it holds

The invariant is that two committed states of one lineage and revision are equal. So a machine may take a later copy from anybody.

- **Changes of voters.** The voters of revision *n* decide *n*+1, and nothing else. Promises are collected anew for each revision, so quorums of different sets never have to meet.
- **Old and empty disks.** A seat names a disk by a random token. A machine whose witness in shared memory cannot prove its disk draws a new token, so to Paxos the old acceptor has died. The next revision seats the new one.
- **A power cut everywhere** leaves no token. All the seats' machines together are then a quorum, if most still have a disk. That contains every other quorum, so it errs only if a majority went back to older copies, which no shard survives either. With a machine missing, it takes `keyspace vouch`.
- **A lone voter** is never reseated. If it were an old copy, that alone would commit a rival revision.
- **Restores** found a new lineage, with an ID that its first leader draws. Machines of different lineages ignore each other's messages, and one leaves its own only for a later restore's.
- **`recover --catalog`** jumps over 16 million revisions, so a lost voter that returns takes the new state.
- **The controller** commits what it wants before anybody acts on it. Each order names the version of the roster that it expects, so a deposed leader's order is refused, or is undone by the next step.

## What the simulation found

It runs the real nodes and controller through crashes, partitions, late messages, old and empty disks, and commands. Raft groups are only rosters there.

At revision 0 no seat has a token, and every founder counted as seated. In seed 10 a founder voted, went back to its disk from before the vote, and founded a second lineage with the third machine.
A founder now counts only with its first token.
That passed 400 seeds, but two of 1,000 never got a leader: one founder had been emptied and another rebooted. An empty founder now counts in the quorum of all seats, as any lost disk does. Then 2,000 seeds passed.
The simulation fails within its default seeds if a rebooted disk keeps its token, or if a new leader ignores what voters have accepted.

## The time of an apply

`STRIPES=1 scripts/time-apply.sh 300` ran 300 supervisors on three cores of a busy computer, one build after the other.

| | Three applies | All supervisors, idle |
|---|---|--:|
| 5fccd61 | 9.9, 9.9 and 8.0 s | 0.84 cores |
| The catalog | 4.8, 4.5 and 2.9 s | 0.54 cores |

That misses the target of 1 s, but the three cores are the limit. In three more applies, of about 5 s each, the command used 0.4 s of CPU, the leader 0.4 s, and each other supervisor about 40 ms.
Separate machines would do the last part side by side, which has not been measured.
With the default stripes, 100 machines already starved the three cores. Then 5fccd61 took 10 to 12 s. The catalog took 9.6 s once, and was once interrupted by the run's limit of 100 s, for a cause that we did not find. [A later entry](the-catalog-at-size.md) goes on from here.

## What is left

- A founder that goes back to a disk from before the catalog existed looks like one that has never voted. If that happens while the only other machine that voted is down, two lineages result. The minority's replicas are shut out, and lose nothing. Delete `catalog.json` on the minority.
- A lone voter that starts from an old copy takes commands until any other machine answers it.
- A voter that is resumed with its memory from a snapshot of a virtual machine keeps its token. Replicas have the same limit. This and the two before it have since been [fixed](bugs/a-stale-voter-of-the-catalog.md).
- Each machine still picks a restore's first revision by its own clock. The lineage only stops their files from mixing.

## Tests that changed

These are in `conformance/operate`. [The commands' entry](commands-on-the-catalog.md) has the others.

| Test | Change, and why |
|---|---|
| `AMachineThatIsRestoredAgainAfterAnApply`, `AMachineFromAnUnfinishedRestoreIsLeftBehindByTheNext`, `AWipedMachineWhoseFileNamesNoLivingPeer` | They marked known bugs, and now require the right outcome |
| `TheGenerationOfAnInterruptedCommandIsNotUsedAgain`, `AMachineWithAnotherFileOfTheSameGenerationIsOutvoted` | Deleted, since two files of one generation cannot be committed. `OnlyOneOfTwoChangesFromOneFileIsMade` checks that |
| `AWipedMachineDoesNotJoinThose…`, now `…DoesNotServeForThoseThatARestoreLeftBehind` | We weakened it to let the replica start, which [lost a write](bugs/an-abandoned-cluster-claims-an-empty-machine.md). Neither replica nor router may start now, and `…NamesNoLivingPeer` needs an `apply` |
| `MachinesLeftBehindByARestoreDoNotTakeItOver` | A split was refused while they ran. Their routers must now stop |
| `AnUpgradedMachineLearnsWhatItMissed…` | A new supervisor no longer learns from old ones, so the test upgrades those too |

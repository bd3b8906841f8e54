# History that is not saved

## The problem

[At full size](the-largest-cluster.md), 32 apiservers listed 2.4 million pods during a job, and each began again eight times. The stores' disks were small, so the shard kept 31 to 48 s of history, while its memory had room for minutes.
No list can be quicker than about 45 s there, since [one client takes that long](many-lists-at-once.md), and its watch then needs everything since the list began. So speed alone could not cure it.

[In another run](where-the-time-goes.md), seven watchers of Events at starved apiservers were told "compacted". A flood keeps 20 s of history so that its snapshots can be lean, whatever memory is free.

Both have one cause. One revision said what a snapshot must hold and also what a client may read.

## Options

| Option | Verdict |
|---|---|
| The leader puts off its compaction while a list is under way | The disk is a real limit. By arithmetic, two stripes on 24 GB would have had 0.5 GB left after 110 s of the job, and writers wait at that point. Not built |
| A router holds the changes since its list began, and undoes them for later pages | 1.1 GB for a minute of the job as edits, and 11 GB if values are encrypted. The apiserver's other router would need the same. Not built |
| A router keeps a copy of the shard, with history | The same, and 8 GB more. [Tried for lists alone](many-lists-at-once.md#a-copy-in-the-router) |
| Each list holds its revision at the replicas | A protocol with expiry, to every replica, from either router. It does nothing for a watcher that is merely late. Not built |
| **A compaction for want of disk leaves its history in memory** | Kept. It needs nothing of a list, and takes the memory that a larger disk would have let it take |

[An earlier entry](history-on-a-small-disk.md) turned down snapshots without history, since a restarted replica would differ from its peers. It does now, but only in how far back it can read.

## The design

The replicated state compacts as before, so no rule changes and old logs replay as they ran. Beside it each replica keeps a *floor*, which is in no snapshot or hash. Reads and watches go by the floor, and nothing from it on is freed.

| Question | Answer |
|---|---|
| How does a replica know what a compaction is for? | The leader marks its own, with a field that older builds skip. A stripe marks its report |
| And a stripe, whose directives only name a revision? | The ordering group's answers say how much is unsaved. Those may be stale, so the floor only rises. The grace of 3 s covers a directive that overtakes its answer |
| What does a client's Compact do? | It raises the floor, also when it fails because the shard has compacted that revision already. On the unified port, the question that finds each shard's revision does so |
| What else raises it? | The shard's `history` and its memory, by the same limits as before |
| What still sees the replicated revision? | HashKV, and a Txn that writes and also reads a past revision. Those must be the same on every replica |
| What if a replica restarts? | It has no unsaved history, and a list that reaches it begins again. One of the ordering group can end it for all stripes |

**Floods keep it only on demand.** Fresh memory costs the replicas 5.5 µs of an event's 53, and nine writes in ten are updates, whose memory is otherwise used again after 20 s.
So a router tells the leaders twice a second while its feed, or a watcher that is still reading, is 4 s behind. They then mark their compactions for 30 s. A watcher that has stopped reading costs nothing, and loses its place as before.
We first meant each replica to notice late reads by itself. But catch-up goes to whichever replica is idlest, and one that had seen none would have answered "compacted".

## What it gains

On [the rig for lists](many-lists-at-once.md#measurements), disks of 700 MiB kept 8 s of a job of 3,000 writes a second. A slow client needed 27 s for its list. Each build ran once.

| | Before | Now |
|---|---|---|
| The list | Failed three times in 51 s, and we gave up | Ended at 27.4 s, at the first try |
| Its watch | | Current 2 s later |

On such disks writes also failed in both builds: 16,400 in the old one's 57 s, and 14,800 in the new one's 35. We did not look into when.

## Tests

A seeded model plays one store that compacts for want of disk beside one that compacts alike for no reason, and one that never does. The first two must write the same snapshots, and the first and third give the same reads.
One seed in twenty showed that a limit by age dropped one revision too many. Two tests with real processes fail without the marks. The simulation's replicas never mark a compaction.

The test of the late watcher uses a short disk in place of a flood. **No flood with a starved watcher has been played since.**

## What is left

- A watcher that is always slower than the flood still loses its place, once the spare memory or ten minutes are used up.
- A leader that is elected in a flood may compact before a router has told it.

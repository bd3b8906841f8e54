# Snapshots without history

**Problem.** A shard that takes 500,000 swaps a second over a million keys holds 0.3 GB of them and 1.7 GB of history, which is compacted within
ten seconds. Each replica saved all of it. That took 18 to 22 s, wrote 1.3 to 1.7 GB, and kept history from being freed meanwhile, so memory
grew from 1.5 to 4 GB of history and every new page had to be faulted in.

| Option | Why not, or result |
|---|---|
| Stagger the replicas | Each was saving for over half of its cycle, so three could not take turns |
| Let the log go first on the disk | It does nothing about the CPU or the memory, and the snapshot would hold history for longer |
| Save less often | The disk and a restart's replay grow without a bound that anybody chose |
| **Save the live keys alone, and let that take effect once compaction has passed them** (24675e8) | The same shard wrote for about 2 s, and its history stayed at 1.9 GB or less |

The log after the snapshot rebuilds the history, so the most that the disk holds is about the same. A restart or a rebuild replays that part instead of loading it. That was not timed.

## Why it is safe

We had [turned this down](one-shard-flat-out.md#snapshots) because a replay would run old writes without the history that they first saw. Only one thing in a write's outcome
depends on history: whether a Txn that reads a past revision is too large. kube-apiserver sends none. So the store counts such writes, and if one comes between the snapshot
and the compaction, the snapshot is thrown away and a whole one is saved.

The entries up to that compaction were applied before the snapshot took effect, so they are committed, and every later leader has them. A replica that is restored
from it answers no reads until it has applied them, and is then the same as its peers, byte for byte. A forced recovery may lack them, but it lets go of all history anyway.

A lean snapshot is tried only if history is at least half the size of the live data and at most 30 s old. If the writes stop, the compaction may never come, so the wait ends after twice that age and 10 s.

It has format 2, so an older build names the reason when it cannot read one. Whole snapshots and backups are still format 1.

## Checks

The simulation takes a quarter of its snapshots lean, and passed 4,000 seeds. Few runs are long enough to save one and restore it: none of the first 50 was, which a review
found, so a test now cuts the power until it happens. At first none of 1,000 was, because the simulated wait was drawn too short for the 3 s that history outlasts its compaction.
A count of the event showed that; the seeds had all passed.

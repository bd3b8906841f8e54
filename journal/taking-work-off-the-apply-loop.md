# Taking work off the apply loop

**Problem.** With events expiring as fast as they came, a shard stored 137,811 of 150,000 a second. Its one apply loop was busy three
quarters of the time, and waited for the feed and the snapshot for most of the rest. [Lean snapshots](lean-snapshots.md) are the other half of this work.

Two kinds of 32-core virtual machine were used: a *shared* one, whose other cores were overloaded, and *quiet* ones. Times in the store
alone are from `BenchmarkRollout` and `BenchmarkApply`, with three copies of each build running at once, so that all meet the same noise.
The copies agreed within 2 to 8%, where runs in turn had differed by a third.

## The waiting

`BenchmarkRollout` showed it without a cluster: an event took 3.9 µs alone, 4.3 beside a feed, and 7.1 beside a snapshot too.

| Option | Why not, or result |
|---|---|
| Longer or shorter steps under the one lock | Tried before. It only moves the delay between the writer and the watcher |
| Feed from a follower | Its apply loop would wait instead, and the leader brakes for it |
| Readers pin memory by epoch, and only the unmapping of a slab waits | A reader could follow a moved version into a slab that it does not know. A snapshot could meet a deletion being freed |
| **A second lock, which the writer needs only to free or move** (cb9c784) | Writes only add to the versions and the log, so a copy of their bounds stays good until the next `Reclaim` |

The feed starts from the bounds that the writer last published, and never meets it. A snapshot takes the first lock only to collect a few thousand
references. In 2 s traces of the leader the loop then waited 23 to 45 ms for locks; the old code had waited 340 ms, though on an overloaded machine.

We took that to have dealt with snapshots, and did not run the benchmark again until creates were seen to dip by a quarter during each. Beside a feed an event took 4.1 µs, and beside
one lean snapshot after another still 7.3. We blamed freeing's wait for a long step, but a block profile showed the collecting of references, which fetched every version under the first lock.

| Beside a feed and snapshots without a break | µs for an event |
|---|---|
| Before | 7.3 |
| Readers end their step when freeing waits | 7.1 |
| And references are collected without fetching their versions (99dfaec) | 6.3 to 6.4 |
| And the leaves are fetched together | 6.1 |
| The code before all this work, whose whole snapshots put off all freeing, and so that cost | 6.9 |

So a running snapshot still slows the loop by half. It now runs for less time. These last three changes came after the runs below. With them (cbb32be), one run on the shared machine,
whose generator shared the store's 24 cores, stored every event with p99s of 70 and 121 ms. One before them had stored 139,216 a second, though the pace changed in between.

## The work

With the waiting gone the loop took 5.6 µs for an event on the shared machine, spread thinly. Nearly all of it is waiting for memory, at 20 to 30 ns for each cache line even when they are fetched together.

| Change | Result | |
|---|---|---|
| Free an eighth more than is written, not three times as much in a burst after each compaction | Not isolated. By arithmetic from the profile, a burst had raised an event to 7.3 µs, where the flood allows 6.7 | Kept |
| Sort a lease's keys as integers | 0.14 µs a key, from 0.3. Most of what is left is fetching them | Kept |
| Hand a freed slot straight to the next write (5f52b5e) | An update of 256 B takes 2.46 µs, from 2.56. Without fetching the slots ahead, 2.53 | Kept |
| The same for events of 700 B | 4.64 µs, from 4.41. They are freed in order, so the processor was fetching them already | Only up to 512 B |
| Fetch all that the decoder parsed, a group at a time | Not isolated. Bringing it from the other core costs about as much as parsing it had | Kept |
| Huge pages for a small index | 2.15 µs against 2.17 for an update, and nothing for events | Never committed |
| 64 keys sought together, not 32 | 4.59 µs against 4.64 | Never committed |
| A table of hints from a key's hash to its leaf (35206a9) | A uniform update 3.09 µs, from 3.56. A whole shard 445,000 to 501,000/s, against 447,000 to 490,000 on another machine | Removed |

We expected the hints to carry a shard past 500,000/s. In the real profile, seeking and running a swap took 1.4 µs with or without them. Its keys are skewed, so
their nodes are probably in the cache already, and the climb that follows a write fetches what the descent no longer does.

## Deleting the log

On the shared machine a log write took twice as long in the seconds when the files shrank: three replicas each dropped 2.5 GB of log at once, on a file system that discards.
The quiet machine had stalls at about the same point of a run, with log writes of 5 to 17 ms. Deleting now rests between its steps (4876eed). The evidence is weak: of three quiet runs before it two had such a stall,
and of three after it one did, in the run whose host also withheld half a core.

## End to end

`long-rollout` for 70 s on quiet machines, each column on its own. Every run had 53 to 56 compactions and three snapshots, and held the lease gate.
The disk's pace and the leader's window changed in the same hours, and have their part in this.

| Events/s; write and delivery p99 | bdadecd, the median | 9c38c3b | 35206a9 |
|---|---|---|---|
| First run on the machine | | 146,141; 500 and 618 ms | 140,020; 287 and 489 ms |
| Second | 137,811; 465 and 492 ms | 150,000; 19 and 22 ms | 150,000; 14 and 18 ms |
| Third | | 150,000; 51 and 53 ms | 150,000; 98 and 104 ms |

Both first runs lost events in their first seconds, before any expired, with log writes of 4 to 19 ms. So did earlier builds on a new machine.

**What limits it now.** Creating, expiring and freeing take 4.2 to 4.7 s of every 6, so the loop catches up on a stall at only 170,000 to 180,000/s. Each event
visits the index three times, and finds it cold each time. The next large step would be an index in parts, with a goroutine for each. Partitions already do that, with a revision for each.

## Mistakes

- The first baseline ran beside a whole test suite, and stored 65,000/s. It was thrown away.
- A run stood still for a minute, and we blamed the new disk pace. The cause was an older build's pace file, which had another layout. That was a real fault for upgrades, and is fixed.

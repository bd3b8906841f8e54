# One shard, flat out

**Problem.** One shard should take 500,000 writes/s of 256 bytes. It was published at 326,000, from runs of a second or two.
Today's figures are in [docs/performance-peak.md](../conformance/measuring.md#one-shard-flat-out).

Two kinds of 32-core virtual machine were used. The *shared* one ran other work beside the store's 24 cores. The *fresh* ones ran
nothing else, but had slower memory and disk, and their host sometimes took cores away. Runs are single unless they say otherwise.

## The measurement was wrong first

The unchanged store did 505,000 swaps/s for six seconds on the shared machine. So the target could have been "met" by choosing
the machine. A run that short has little history to snapshot, and no creates. `make peak` (e0b3462) runs for a minute, compacts,
counts snapshots, renews leases beside the load, and has a row for events: creates whose TTL ends during the run.
It showed two costs that the short runs had hidden:

- **Events.** Apply was 100% busy, and two thirds of that was searching the index. A key was searched for three times: to
  create it, to expire it, and to drop its deletion.
- **Swaps.** Snapshots were 35% of the leader's CPU and half of a follower's, and apply waited whenever one held the lock.

## Apply

`BenchmarkApply -value 256`, 2M keys, on busy cores. Each row ran at the same time as the code before all of them, so read the ratios.

| Change | Create, expiry and compaction | Update | |
|---|---|---|---|
| Climb from a version to its leaf and the root, so expiry and compaction compare no keys (1726109) | 3.4 µs against 3.8 | 2.6 against 2.5 | Kept |
| And a prefetch instruction, tied separators fetched together, searches without branches (536a8da) | 3.2 against 3.9 | 2.3 against 2.7 | |
| The same with loads in place of the instruction | 3.8 against 3.9 | 2.8 against 2.7 | Never committed |
| Prefetches spread among the work, and a Txn parsed in one pass (f6f6536) | 3.0 against 4.0 | 1.9 against 2.0 | Removed |
| Loads, in loops that do nothing else; a node's arrays inside it (310a086) | 3.6 against 4.9 | 1.7 against 2.0 | Kept |

Climbing costs four bytes in each version, 24 for each leaf, and a visit to the versions that a split moves.

We took the prefetch instruction to be plainly better than a load. A probe of 32 random places in 3 GiB said otherwise:

| Cache lines at each place | Nothing ahead | Prefetched | Loaded |
|---|---|---|---|
| 1 | 238 ns | 23 | 22 |
| 3 | 303 | 104 | 42 |
| 12 | 571 | 284 | 146 |

The processor seems to drop prefetches beyond a few dozen. Spreading them out made the search slower (4.2 s against 3.2 s of
a profile), probably because each then waits alone for its page's address. Loads in tight loops were level with the best of the assembler, so it went.

Parsing a Txn in one pass took an update from 220-260 ns to 140 (e439edc). Five parses of each write gain from it.

## Snapshots

| Change | Result |
|---|---|
| Walk 32 keys' chains together, with their values | A version of history takes 120 ns under the lock, from 290. With a quarter of the look-ahead, 215 |
| Count twice the history that exceeds the live data, when deciding whether a snapshot is due (ee3571b) | By arithmetic, under one byte of snapshot for each of log, from two. Such a shard keeps a longer log, and replays it at a restart. That was not timed |

Snapshot work still grows with the write rate, because a snapshot holds history. One of live keys alone, used once compaction had
passed it, would not. It was not built: replaying the log on top of it would run old Txns without the history that they first saw,
and whether a Txn is too large depends on that history. [A way round that](lean-snapshots.md) was found later.

## End to end

Thirty seconds, three alternating runs on a fresh machine, before and after the apply changes and the first snapshot change:

| | e0b3462 | 9fbfb15 |
|---|---|---|
| Swaps/s | 300,000, 313,000, 337,000 | 425,000, 414,000, 377,000 |
| Creates/s | 186,000, 180,000, 193,000 | 251,000, 252,000, 93,000 |
| Lease p99 beside swaps | 13.5, 13.8, 12.2 ms | 15.9, 16.1, 22.3 ms |
| Lease p99 beside creates | 8.9, 9.3, 8.8 ms | 9.0, 9.1, 40.8 ms |

In the last run the host kept 6.5 cores waiting on average.

## Decoding beside apply

Decoding and parsing were then a quarter of apply. They now run on another goroutine for the next entry, but only while entries wait
(0e22ac8), so a lone write never meets it. We doubted it, because the parsed requests must cross between cores.

| Swaps/s | Without | With |
|---|---|---|
| Shared machine, 60 s | 372,000 | 458,000 |
| A fresh one whose host kept 5 to 13 cores waiting, 40 s, three runs | 162,000 to 210,000 | 152,000 to 174,000 |

Neither pair is a fair trial. Replies were left on the applying goroutine, where building and queueing them is under a tenth of its time.
Sessions and tenants' byte counts were 3% and 7%; only the reallocation of a session's outcomes was removed.

A lone put took 934 to 1,120 µs after all this, and 943 to 1,094 before (three alternating runs on busy cores).

## What limits it now

For 25 s with no snapshot due, the shared machine took 648,000 swaps/s; the old code, with three snapshots, took 522,000.
Its published minute shows what the snapshots do. These are the leader's counters for spans of five seconds:

| | Swaps/s | A log write | The log's loop is busy | The leader's window |
|---|---|---|---|---|
| Before any snapshot | 525,000 to 588,000 | 0.5 to 0.6 ms | 64 to 71% | 29 to 41 MB |
| The worst span, with all three replicas saving | 152,000 | 1.9 ms | 89% | 0.3 MB |
| Later, with smaller snapshots | 297,000 to 486,000 | 0.8 to 1.0 ms | 65 to 75% | 1.6 to 4 MB |

So on that machine the limit for swaps has moved from apply to the disk that three logs and three snapshots share, and to the window's
answer to it. On a fresh one the minute gave 234,000 to 344,000/s, which is below its 30 s runs of 9fbfb15. Those had fewer snapshots, and
the window and the pacing changed in between, so we cannot say which it was, nor rule out the decoder.

Three things seemed worth trying next. [Lean snapshots](lean-snapshots.md) made the first two needless, and [the apply loop](taking-work-off-the-apply-loop.md) is the limit again.

- **Keep replicas from saving together.** Their allowances differ by an eighth, but a compaction lowers all of them at once. Two began within a second.
- **Let the log go before a snapshot.** A snapshot can wait, and a commit cannot.
- **See why the window closes a hundredfold** when a log write slows by a millisecond and a half.

Creates are still bound by apply. In a profile, expiry and compaction were half of it, and sorting a lease's keys, as etcd does, a tenth.

## Mistakes

- The load generator's collector may have been in the lease latencies. It now reads replies without garbage (aae58d5); the gain was not isolated.
- The first benchmark of snapshots had chains longer than the look-ahead, and understated the gain by half.

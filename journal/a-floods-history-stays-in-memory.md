# A flood's history stays in memory

**Problem.** In [the whole rollout](timing-fc4a5772.md#the-whole-rollout-at-the-store) an Event cost 64 to 71 µs, where f84e26c8 took 59 to 62. The suspect was [the snapshots that bound a replay](bounding-a-floods-replay.md).
That bound had to stay.

## What the snapshots were

We opened one, after 14 s of a flood on five busy cores, and read the replicas' logs.

- **Five sixths of it was history.** Nine writes in ten are updates, so the shard had 50,000 keys beside 111 MB of old versions. Each save wrote all of those again, and at the full rate there would be 24 s of them.
  The first measurements had used only new Events, which leave none.
- **They came far too often, and most often when CPU was short.** The replay was reckoned by the time that the applier had spent, waits for cores and for readers included. A leader saved after each 230,000 Events, whose replay takes under a second.
  That took more CPU, and so lengthened the waits.

## Options

| Option | Verdict |
|---|---|
| Give each version by its differences from the last, and store what then does not compress as it is (`trials/snapshot-differences.patch`) | **A wrong guess.** We took packed values to be incompressible, and the compressor is 45% of a save. But versions of one Event pack to nearly the same bytes, and it still halved every block |
| Only followers save, or only one replica | The others' replay would have no bound |
| Lean snapshots | They wait for a compaction, which was 27 s away |
| A snapshot that simply lacks history | A Txn that reads a past revision would differ between replicas |
| **Compact a flood early, and serve the rest as [unsaved history](history-that-is-not-saved.md)** | Kept |
| **Reckon the replay by the applier's CPU time** | Kept |
| **Write a bulk replica's snapshots [past the page cache](a-floods-log-past-the-cache.md)** | Kept. System calls fell from 24% of a save's samples to 7%, in one profile each |
| Leave out the 3 s of history that are in their grace too | It would halve what is left, for about 0.5 µs. But such a snapshot must wait for the grace, while the replay grows. Not built |

**The history.** In a flood the leader compacts down to 96 MiB, 2 s of writes, or half the live keys' size, whichever is most. It marks that compaction as for the disk, and adds how much memory history may take, which is the limit that it compacted by before.
So reads and watches reach as far back as they did, and no rule of the replicated state changes. It begins once cluster version 11 is in force, since f84e26c8 would drop that history.

The price is that a restarted replica serves history only from a few seconds before its snapshot. That covers any watcher that was current at the crash, also if all replicas crash.
While a watcher is known to be late, the flood saves its 24 s as before. So does a shard that has or plans stripes: at 120,000 nodes a stripe's snapshot took only 0.6 s.

**The clock.** Only a thread has a CPU clock, and a goroutine that keeps to its thread is slower to wake. So one job in eight is measured, and the others count the same share of their time.
A replay on a machine that is still short of cores takes longer than this reckons. So it would have with the other clock, by whatever the load had changed.

## Measured

The whole rollout on a quiet machine of 32 cores, with seed 1 and 64 GiB of its memory touched first. The four took turns, and the newer drill played all. *Before* had the two rules switched off, but wrote directly.
No answer was wrong, and every run held the lease gate.

| | f84e26c8 | Before | With both | And [huge pages](huge-pages-for-the-heap.md) |
|---|---|---|---|---|
| µs of CPU for an Event | 59.2, 60.8, 59.3 | 67.8, 66.5, 65.2 | 66.1, 64.3, 61.4 | 63.8, 62.5, 60.7 |
| Thousands stored and delivered a second | 150, 146.4, 150 | 137.8, 143.8, 142.6 | 141.5, 149.1, 150 | 143.1, 148.7, 150 |
| A write's median, ms | 62, 94, 68 | 101, 124, 120 | 138, 85, 58 | 112, 81, 56 |
| Its p99 | 148, 334, 148 | 381, 334, 367 | 381, 315, 242 | 336, 330, 238 |
| Delivery p99 | 224, 367, 218 | 379, 346, 371 | 455, 336, 545 | 369, 471, 328 |
| Lease p99 | 10.6, 13.6, 10.7 | 10.6, 12.0, 12.1 | 15.2, 10.6, 10.0 | 13.8, 10.6, 10.0 |
| Snapshots, and their MB in all | None | 7, 1,350; 7, 1,358; 7, 1,417 | 3, 344; 4, 500; 4, 491 | 3, 352; 3, 356; 4, 540 |
| The wait to be applied, mean ms | | 17.5, 18.5, 18.5 | 19.7, 15.8, 9.8 | 17.7, 12.4, 10.0 |
| Cores withheld | 0.1, 0.3, 0.1 | 0.2, 0.1, 0 | **1.5,** 0.2, 0 | **1.2,** 0.2, 0 |

Of the 6.7 µs between the first two columns' means, the snapshots that are gone were about 2.6, and huge pages gave back 1.6. **These runs were still 1.4 to 4.6 µs dearer than f84e26c8's, and their p99s mostly higher.**
The two rules were not timed apart at this size. On five busy cores, in one run of 45 s each:

| | Neither | The history alone | And the clock |
|---|--:|--:|--:|
| Thousands of Events stored | 1,020 | 1,700 | 1,490 |
| Snapshots of the three replicas | 8 | 15 | 3 |
| The longest, s | 14.4 | 2.2 | 2.0 |
| Their CPU for each Event, µs | 7.4 | 4.1 | 0.6 |
| Cores withheld from the whole machine | 6.3 | 0.3 | 4.0 |
| From killing all three until the last had replayed, s | 4.1 | Not timed | 4.2 |

The last run's restart replayed 22 s of its flood, with all three replicas on those cores. Two more runs were killed at their end too, and replayed in 1.5 s, and with mostly new Events in 3.3 s, beyond loading their snapshots.
None was killed at the worst moment. By the rate of that last replay, it would then have taken about 7 s: **the bound is on work, and three replicas that share crowded cores exceed it in time.** No restart was timed at the full rate.

In the first of those runs, a list and a watch from a revision that was 18 s old were both served, in the middle of the flood.

## The rest of the difference

By the rig's figures for each process, the event routers and followers now take what f84e26c8's do. The event leader takes 2.0 cores against 1.8 to 1.9.

| Cause | µs an Event | How we know |
|---|--:|---|
| The three or four snapshots that are left | About 1 | Their sizes, and a profile's cost for each byte. They are the bound's price |
| The [marks of gets](gets-by-key.md), in a Go map whose misses came one by one under the replica's lock | About 0.4 | 3% of a leader's profile. They are now in a table that is warmed for a batch at once: 96 to 122 ns for a get and its write against 188 to 351, in three runs of a benchmark |

The pods' leader also takes 1.0 cores where it took 0.8, which that figure leaves out. We suspect the rounds that confirm gets without waiting for an entry, and did not measure that.

**Test.** `TestAFloodServesMoreHistoryThanItSaves` plays 40 s of a flood on a store, as it is, with a late watcher, and at the older cluster version.

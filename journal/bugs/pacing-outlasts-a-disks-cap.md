# Pacing goes on for up to 48 s after a disk's cap is lifted

**Found by** the runs on [sick machines](../sick-machines.md), and shown once in three runs by an independent test of floods. **It is not fixed.**

**How it shows.** Every disk is capped for half a minute under a flood, and commits of critical shards wait for them. After the cap has gone, the flood is still held to it. In the test's model that lasts 34.5 s.
In a run on real caps of 20 MiB/s, one machine of three was still at 18 MiB/s 16 s later, and the limit for a slow follower held the shard to it. While capped, the lease p99 of that run reached 79 ms, so there is little to spend.

**Cause.** Below its cap, a capped disk behaves just like a free one. The only way to learn that the cap has gone is to pass it, and if it has not, that stalls the lease shard's syncs.
So the time between trials is both the delay of this bug and what keeps the lease p99 low under a cap that lasts.

**What was tried.** `TestPace` allows a critical p99 of 25 ms on a cap with stops of 100 ms. The figures are its two starts.

| Trial at least every | How it ends | Critical p99, ms |
|---|---|---|
| 48 s, as now | After two stalls, which measure the cap again | 15, 15 |
| 24 s | The same | 34, 37 |
| 12 s | The same | 58, 59 |
| 6 s | The same | 72, 74 |
| 12 s | At the first stall, measuring every fourth time | 29, 50 |
| 8 s | The same | 48, 60 |
| 12 s | At the first stall, nearly never measuring | 43, 50 |
| 8 s | The same | 37, 37 |
| 7 s at first, and an eighth longer after each trial | After two stalls | 52, 56 |

The last row meets the marked test, since a young cap is tried often. The two before it also left a low estimate in place: 9 MiB/s of a 20 MiB/s disk, where 12 are required. Each option buys a flood's speed with the renewals' latency, which is the wrong way round, so none was kept.

**Test.** `TestADiskIsUsedInFullSoonAfterItsCapIsLifted`, marked as a known bug.

# A flood delays renewals on a disk that limits operations

**Found by** reading [the pacer's limits](../pacing-bulk-writes.md), and shown in a model of a disk. **It is fixed for a declared limit. An automatic fix was built, and undone.** An independent test of floods did not show it on real limits of 2,200 and 3,000 operations a second, which its flood barely reached.

**How it shows.** The model's disk allows a burst, and stops for a time once it is over its operations a second. Three bulk logs sync every millisecond, and a critical log every 5 ms. The critical p99 is then about one whole stop.

**Causes.** The bucket counts bytes, and a log that is held back by bytes still syncs small writes as often. And a stop is followed by a burst of about its length, so critical syncs are late for
about half the time, or in every other window. The estimator wants 60% of three windows in a row.

**What was tried first.** The figures are the critical p99 in ms over two simulated minutes, with 2 MB/s from each bulk log.

| Change | 400 a second, stops of 100 ms | 400, 250 ms | 1,500, 100 ms | 1,500, 250 ms | `TestPace` |
|---|---|---|---|---|---|
| None | 95 | 232 | 102 | 246 | Passes |
| A bulk sync costs at least 64 KiB | 101 | 244 | 102 | 246 | Not run |
| That, and a window is full at 45% | 101 | 244 | 74 | 246 | Fails by 0.1 ms on one cap |
| Only a window that is full at 30% | 88 | 232 | 40, with the flood 8 s behind | 246 | The same |
| Critical syncs cost 64 KiB too, at 60% | 40 | 172 | 102 | 246 | Fails: a cap of 125 MiB/s stores 66, and one of 20 stores 4 |

None helps with the long stops, and the last, which helps most, spoils disks that limit bytes. So none was kept.

**The fix that was undone.** We had thought that any fix needs to know which limit was met. It does not: a log that syncs seldom stores as many bytes, so a wrong guess costs a flood some delay and nothing else.
After two critical stalls of 80 ms within 15 s, each bulk log syncs once in 20 ms for a minute (dd0035b). The gap is what the sync's bytes take at 256 KiB/s, so a lone small put waits a few ms at most.

| Version | Critical p99 in the model, ms |
|---|---|
| A gap at 1 MiB/s, and none from 256 KiB a sync | 4.6 at 2 MB/s a log. But up to 247 at 0.5 MB/s, which never gathers, and 244 at 20 MB/s on 400 operations |
| **A gap at 256 KiB/s, and none from 1 MiB.** Kept | 4.6 to 4.8 in all 18 cases: 400, 1,500 and 3,000 operations, stops of 100 and 250 ms, and 0.5, 2 and 20 MB/s |

Not built: spacing at all times, which would slow every sound disk, and one gap for the whole disk, which grows with the number of stripes.

**On real limits** it still does not show. Three stores on four busy cores, with 500 renewals a second and Linux's throttle, one run each:

| Operations a second | Events offered a second | Lease p99 before | After |
|---|---|---|---|
| 1,000 | 4,000 | 30 ms | 33 ms |
| 200 | 3,000 | 91 ms | 90 ms |

At 200 the p99 was 91 ms before the flood began, so the lease log alone was over the limit. The flood stored about 2,100 a second before the change and 2,300 after.

**Cost.** While syncs are spaced, the model's bulk p99 is 39 ms. Stalls from any other cause set it off too. Under a lasting limit there is one stall a minute.

**Why it was undone.** "Some delay and nothing else" was a wrong guess: a writer that waits for each reply stores less. An independent test paused all three lease replicas ten times for 0.1 s, on a sound disk, which the bucket took for stalls.
Eight writers then stored 247 events a second instead of 2,983, 64 stored 1,291 instead of 9,283, and 1,000 stored 19,567 instead of 25,147. That was real, and the bug has shown only in the model.
A next try must tell a stalled disk from a process that did not run.

## A declared limit

The operator who bought the disk knows its limit, so `disk_iops` states it, and the bucket has a second kind of token. Critical syncs take theirs without waiting, and all other syncs wait for theirs.
A log that waits gathers more into its next sync, so it stores as many bytes. A disk with no declared limit is paced as before.

| The model's operations a second | Bulk logs | Critical p99, ms | Bulk p99, ms |
|---|---|--:|--:|
| 1,500, not declared | 3 of 2 MB/s | 246 | 246 |
| 1,500 | 3 of 2 MB/s | 4.2 | 28 |
| 400 | 3 of 2 MB/s | 4.2 | 400 |
| 3,000 | 3 of 20 MB/s | 4.2 | 9.4 |
| 1,500 | 20 of 0.5 MB/s | 4.2 | 177 |

These are the cases of `TestACriticalLogIsProtectedOnADiskThatLimitsOperations`. The model counts a sync as one operation, and the bucket as three, for a journal and a flush. It was not run on a real limit.

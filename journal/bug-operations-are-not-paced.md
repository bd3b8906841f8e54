# A flood delays renewals on a disk that limits operations

**Found by** reading [the pacer's limits](pacing-bulk-writes.md), and shown in a model of a disk. **It is not fixed.** An independent test of floods did not show it on real limits of 2,200 and 3,000 operations a second, which its flood barely reached.

**How it shows.** The model's disk allows a burst, and stops for a time once it is over its operations a second. Three bulk logs sync every millisecond, and a critical log every 5 ms. The critical p99 is then about one whole stop.

**Causes.** The bucket counts bytes, and a log that is held back by bytes still syncs small writes as often. And a stop is followed by a burst of about its length, so critical syncs are late for
about half the time, or in every other window. The estimator wants 60% of three windows in a row.

**What was tried.** The figures are the critical p99 in ms over two simulated minutes, with 2 MB/s from each bulk log.

| Change | 400 a second, stops of 100 ms | 400, 250 ms | 1,500, 100 ms | 1,500, 250 ms | `TestPace` |
|---|---|---|---|---|---|
| None | 95 | 232 | 102 | 246 | Passes |
| A bulk sync costs at least 64 KiB | 101 | 244 | 102 | 246 | Not run |
| That, and a window is full at 45% | 101 | 244 | 74 | 246 | Fails by 0.1 ms on one cap |
| Only a window that is full at 30% | 88 | 232 | 40, with the flood 8 s behind | 246 | The same |
| Critical syncs cost 64 KiB too, at 60% | 40 | 172 | 102 | 246 | Fails: a cap of 125 MiB/s stores 66, and one of 20 stores 4 |

None helps with the long stops, and the last, which helps most, spoils disks that limit bytes. So none was kept.
A second bucket for operations is untried. It would need a signal that tells which limit was met, and regular stops from a neighbour's stalls.

**Way out.** Give critical shards a disk of their own.

**Test.** `TestACriticalLogIsProtectedOnADiskThatLimitsOperations`, marked as a known bug.

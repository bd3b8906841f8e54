# A lease replica that started in a flood was never protected from it

**Found by** our own CI. `TestPace` failed once under the race detector, with a critical p99 of 233 ms, and passed 80 times afterwards.

**Cause.** The test's first bulk writer and its critical log woke at the same instant, and nearly always the log went first. Run in the other order, five of its nine disks failed every time.
The bucket took the first critical sync that it heard of for the quiet disk's time. If that sync had waited behind a flood, no later one looked late, so nothing was ever paced:
the p99 stayed at 95 ms on a disk of 125 MiB/s, and at 597 ms on one of 20. It takes a new bucket, as after a reboot, and a flood that reaches the disk before the lease replica does.

**Fix.** The first estimate is at most 8 ms. A disk that is really slower raises it, as before, when holding back does not help.

| First estimate at most | Result |
|---|---|
| 2 ms | Steps are sized by it, so a disk whose syncs always take 5 ms got 262 MiB/s, where 350 are required |
| 8 ms. Kept | All of `TestPace` passes, and so does the new test |

The flood's writes from before the first report still have to drain, which takes a second or more on a slow disk.

**Tests.** `TestACriticalLogThatStartsInAFloodIsProtected` has the other order, with `TestPace`'s bounds from 3 s on. `TestPace`'s bulk writers now start a nanosecond
later, so that each of its rows runs in the order that its name says. A second reader found the old timing to pass too, and asked for the
other order on all nine disks, with their floors on throughput, which it now has.

# Pacing bulk writes: slow down only if slowing down helps

**Problem.** On a disk capped at 125 MiB/s, three writers going flat out give a lease-like log a p99 of 190 ms. We want no
setting for the disk's speed, and no cost on a fast disk.

**Mechanism.** All replicas on a file system share a few atomic words in `/dev/shm`. Critical logs publish how late their syncs
are. Every other write waits its turn at a shared rate, in steps of about a millisecond's worth with a sync after each.
The hard part was choosing the rate.

**First rule (8b67e38): when a sync is late, cut the rate in proportion,** unless bulk writers spent under a quarter of the
time in syncs. It passed its model test and the capped disk. In the full drill, on a disk that does 2.5 GB/s, it stored
**7,028 events/s against 122,753 with no pacing**, for a lease p99 of 10.0 ms against 10.6. We had guessed wrong twice:

- Syncs are late for many reasons, and the model had only lateness that struck the critical writer alone. A stall of the whole
  machine also inflates the bulk writers' time in syncs, so the guard failed exactly when it was needed.
- The cut was taken from what had been achieved, not from the rate. One 9 ms stall took a trace from 128 to 25 MB/s.

We tried to tell the causes apart by whether another sync had overtaken the late one. In a trace of 32,000 syncs on a busy machine, only 9
of 123 late ones had been. From outside, a full disk and a noisy neighbour look the same.

**Second rule: run an experiment.** Lateness that averages over 2 ms a window starts a trial of 0.8 s at 60% of the rate. If the
lateness stays, it is background: the rate returns, and only twice that much counts in future. If it goes, the rate resumes at 75% and creeps
up, more slowly each time that it passes the same ceiling and is pushed back. The floor is 32 MiB/s.

`BenchmarkSharedDisk`, 15 s a run, on journalled ext4 on a loop device capped with the blkio controller, on a busy shared machine:

| | Critical p99 | Bulk MiB/s |
|---|---|---|
| No pacing | 192, 195, 185 ms | 125 |
| First rule | 8.6 ms | 91 |
| Second rule | 8.3, 12.7 ms | 109, 110 |

`TestPace`, two simulated minutes against models of disks:

| Model | Critical p99 | Bulk MiB/s |
|---|---|---|
| 125 MiB/s, first come first served | 6 ms | 124 |
| 125 MiB/s with a 0.1 s burst, then 10 ms stops | 3 ms | 107 |
| 125 MiB/s with a 1 s burst, then 100 ms stops | 8 ms | 115 |
| 2,000 MiB/s | 6 ms | 1,986 |
| 500 MiB/s, 5 ms a sync | 24 ms | 497 |
| 2,000 MiB/s, stalling up to 20 ms about every 50 | 21 ms | 1,625 |

The constants were tuned on these models, so they flatter the rule. What the tuning taught:

- Small steps do most of the work on a plain slow disk, and the rate on a capped one.
- Steps must grow with the disk's latency. Fixed ones held the 5 ms disk to 69 MiB/s.
- A burst allowance hides the ceiling until the rate is far past it. Before the governor remembered ceilings, the third model
  gave 37 to 82 ms. It still takes a dozen or more 100 ms stops to learn such a disk.

**A fault that a test change hid.** With the critical log and the bulk writers started together, the first model gave 11 ms against
its limit of 10, and the test was changed to give the log a head start. The independent check refused that, and the old start is back
beside the new one. Two fixes that assumed a polluted *first* sample (small steps while learning; a pause for bulk) changed nothing.
A trace showed the real cause: the usual sync time crept up on every sync that waited behind bulk, steps grew with it, and syncs
then waited longer, from 0.23 ms to 1.4 ms in under two minutes. A long flood would have worn the protection away. The usual time now
rises only while bulk is quiet. The first model gives 6 ms from either start, and the fast one fell from 6 ms to 4.

**A step need not commit the journal (46bb516).** Two runs across machines had sat at 35 MB/s, and we blamed the sync after each step. Steps now end with `sync_file_range`,
and a real sync comes every 4 MiB. That commit's message claims too much: we never reproduced those runs, in which our own probe was syncing on the same disk. Alone, the two
ways were level. Beside a program that syncs 50 times a second, the new one stored 127,000 and 137,000 events/s against 120,000 twice, with a lease p99 of 12 and 14 ms against 17 and 14.

**The second rule took stalls for ceilings**, and [a third](telling-a-full-disk-from-a-stall.md) has replaced it.

**Left open.** Only bytes are paced, not operations, so a disk
capped by IOPS is not protected. Reads are not paced. Two file systems on one device get a pace each.

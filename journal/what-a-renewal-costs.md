# What a renewal costs

**Problem.** A commit costs each replica a sync and several wake-ups, however few writes it has. So the lease shard's CPU goes by its commits, and only fewer or cheaper ones lower it.

The runs are those of [threads that follow the load](threads-that-follow-the-load.md), which is on in all of them. Each row differs from the second in one thing.

| 6,000 renewals a second | Cores | p50, ms | p99, ms |
|---|---|--:|---|
| Gathering for 1.25 ms or 16 writes, as before | 1.85, 2.02, 1.89 | 2.3 | 4.5, 4.7, 4.5 |
| **For 2 ms or 32 writes** | 1.63, 1.24, 1.41 | 3.3 | 8.6, 5.7, 5.9 |
| And syncs through `io_uring` | 1.25, 1.33, 1.28 | 3.3 | 5.9, 5.9, 5.7 |
| Or the third replica's log sent late | 1.30, 1.24, 1.34 | 3.3 | 6.3, 5.9, 6.2 |

**Gathering for longer** saves half a core, and costs a millisecond. A lone put never waits for it: it took 1.14 to 1.23 ms, against 1.11 to 1.25. A burst of 3,000 took 53 to 108 ms, against 59 to 107.

In a profile after that, the router has 35%, the leader 32% and each follower 16%. The syncs themselves are 9%. Go's monitor thread is 14%: each sync wakes it, and it then polls until it has taken
the process's one thread of work away from the sync.

The last two rows are within the noise of the second. So each also ran twice for 12 s *at the same time* as the second, on the same four busy cores.

| Prototype | Cores, against | Why it was not kept |
|---|---|---|
| "Try syncing the log through io_uring". The write goes to a kernel worker, so no thread blocks and the monitor sleeps | 0.91 and 0.91, against 1.05 and 1.02 | It is a second way to make data durable, since containers often forbid `io_uring`. We did not check that the kernel's workers keep to the process's cores. It is the first thing to build if a machine holds many groups |
| "Try sending a critical log late to the follower that a quorum can spare". That follower gets its entries every 20 ms, or as soon as one is slow to commit | 0.90 and 0.90, against 1.01 and 1.01 | The third replica is what hides one slow sync or link, and it would start up to 3 ms late. Beside a flood the lease gate has less slack than that. A failover may also find it behind |

A ninth of one small shard's CPU was not worth either price.

**Not built.** Routers could hold writes back, to spare the leader a wake-up for each arrival, but [the two delays would add](fewer-commits.md).

## The monitor thread, and the time that is spare

The shard still took 1.5 cores or more, against an aim of 1.2. A follower made 14 switches between threads for each commit, where the message and the sync need three.

**Loose timers.** Go's monitor sleeps for 20 µs at a time after a sync has woken it. Linux lets a thread's timers ring late by its *timer slack*, so 300 µs of that turns a dozen polls into two.
Only root may set it for another thread, and the monitor starts before any of our code. But it is inherited, so the supervisor sets it on the thread that starts a replica. A replica that is started by hand goes without.
We feared for large writes, whose frames wait for a goroutine that the monitor must free from behind the sync. Two clusters side by side, with 200 pods a second that do not pack, had medians of 3.9 and 4.0 ms, and then 7.5 and 7.4.
Routers gained nothing, since their system calls do not wake the monitor.

**Leisure.** In a calm cluster the p99 is 6 ms and the gate 10. Beside a flood on six cores nothing is spare. So a batch gathers for longer only while nearly every commit takes under 3 ms.

These ran on the rig for 5 s, twice each in turn, on a quiet machine. The slack was set for all processes, and the leisure was 1 ms on top of 2.

| 6,000 renewals a second | Cores | p50, ms | p99, ms |
|---|---|--:|---|
| Before | 1.95, 1.72 | 3.3 | 7.5, 6.0 |
| Loose timers | 1.53, 1.31 | 3.3 | 7.2, 6.1 |
| Leisure | 1.44, 1.37 | 4.5 | 7.6, 7.2 |
| **Both** | 1.25, 1.08 | 4.6 | 7.8, 7.3 |

On six flooded cores that first form kept half of its leisure, and the median rose from 3.7 to 4.2 ms. So the leisure now returns four times more slowly, and is 1.5 ms on top of 1.5.
In that form, with loose timers for replicas alone, two runs took 1.06 and 1.04 cores, at a p99 of 6.8 and 6.6 ms.

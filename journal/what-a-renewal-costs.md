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

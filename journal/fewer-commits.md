# Fewer commits, and fewer wake-ups for each

**Problem.** 6,000 renewals a second took 1.6 to 2.6 cores in their three replicas, depending on the machine. In a profile two thirds of that was in the kernel, and
applying the writes was 7%. On these virtual machines a switch between threads costs about 20 µs, and the replicas made 50,000 a second.

**A cheaper commit saves nothing.** That was the surprise. The leader proposed whenever fewer than two entries were under way, so it made as many commits as it had time for,
and each saving bought more of them. `GOMAXPROCS=1` changed nothing by itself either.

These are 6,000 puts a second of a lease's size, with one watcher, for four seconds, three runs each on a quiet 32-core machine. The parts were switched on by the environment in one build.

| | Replicas' cores | Routers' | p50, ms | p99, ms | A lone put, ms |
|---|--:|--:|--:|--:|--:|
| Before | 2.53 to 2.57 | 1.64 to 1.69 | 1.7 to 1.8 | 2.7 to 2.8 | 1.19 to 1.29 |
| Raw system calls on links | 2.58 to 2.60 | 1.65 to 1.71 | 1.7 to 1.9 | 2.7 to 3.3 | 1.18 to 1.38 |
| Those, and small frames written by their sender | 2.46 to 2.53 | 1.60 to 1.71 | 1.6 to 1.8 | 2.4 to 2.7 | 1.14 to 1.30 |
| Gathering alone | 1.63 to 1.70 | 1.35 to 1.42 | 2.1 | 3.2 to 3.3 | 1.24 to 1.34 |
| Gathering and raw calls | 1.53 to 1.68 | 1.33 to 1.43 | 2.1 to 2.2 | 3.2 to 3.5 | 1.24 to 1.27 |
| **All three** | 1.37 to 1.40 | 1.22 to 1.24 | 2.0 | 3.1 to 3.3 | 1.14 to 1.24 |
| All three, `GOMAXPROCS=2` | 1.28 to 1.29 | 1.05 to 1.06 | 1.9 | 3.0 to 3.1 | 1.08 to 1.21 |
| All three, `GOMAXPROCS=1` | 1.07 to 1.13 | 0.69 to 0.71 | 2.8 to 3.1 | 29 to 53 | 1.05 to 1.10 |

Two threads were not kept: a list, a snapshot or the collector would leave one for the renewals, and the last row shows what that can cost.

On the rig, beside the flood, the three together took the lease replicas from 1.9 to 2.3 cores down to 1.3 to 1.6, and the event replicas from 3.3 to 4.0 down to 3.0 to 3.1.
The lease p99 was 7.1 to 10.2 ms without them and 8.6 to 10.8 with them, so gathering costs about its own length.

## Gathering

A fixed pause between entries would make a lone put twice as slow, and hold eight callers in a loop to a third of their rate. So a batch waits only for as many writes as were under way at once
during the last one. For callers that wait for their answers, that is all of them, and they go in step. For writes on their own schedules the number rises with every batch, until
the class's limit holds it: 1.25 ms or 16 writes for a critical shard, and 4 ms or a full batch for a bulk one. A read ends the wait.

Holding writes back in the routers would also spare the leader its 6,000 wake-ups a second for their arrival. It was not built: a router cannot know when the leader's wait ends, so the two delays would add.

## Wake-ups

- An ordinary system call wakes Go's monitor thread, which then polls every 20 µs until all is idle. It was a seventh of the replicas' CPU. A socket call never blocks, so links make theirs without
  telling the scheduler. A sync can block for seconds and would hold up the collector, so it still wakes the monitor, which is a fifth of what a follower has left.
- A frame of under 4 KiB, on a connection that has been quiet for 100 µs, is written by its sender, and what the socket does not take is kept for the connection's goroutine. The limit was first 16 KiB.
  Those writes were not packed, and the routers sent a sixth more bytes.

Left to try: a sync through `io_uring`, which would need no thread of its own.

## The keep-alive

It is still a write, and costs what a lone put does. Every way found to answer sooner changes an answer; [timing every call](timing-every-call.md) lists them.
One more was weighed: to answer once a majority has the renewal in memory, and have a shard that lost all its memory at once extend every lease. That would still take twice etcd's time,
and brings back leases that outlive their TTL. kube-apiserver sends no keep-alives.

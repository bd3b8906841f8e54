# The leader's window

## The problem

A fair queue helps only if the backlog is in it. Whatever has reached the leader is served first come, first served, so the leader
must hold enough to keep group commit efficient and no more. That is about 100 KB on a slow shard with a 0.2 ms disk, and 15 MB on a fast
one with a 50 ms disk. The known trap is that a smaller window makes smaller batches, which look like lower capacity.

## First version: mean latency against max(15 ms, 3 × idle latency)

In the model (`window_test.go`) the trouble was all in estimating the idle latency.

| Estimate | Failure |
|---|---|
| Least round, reset at a floor of 128 KiB | On a slow shard the floor is itself 14 ms of queue: 44 ms latency for a 15 ms target |
| The same with a floor of 32 KiB | One lucky sync on a 50 ms disk set it too low: 79% of capacity |
| Smoothed, starting from the first round | The first round is under load: 28 ms |
| Starting from zero, raised only by nearly empty rounds | 87 to 100% of capacity. Shipped |

## It ratcheted down after all

The model had no scheduler. On a machine at load 95, with the event shard at nice 10, three clusters ran side by side, each offered
400,000 events in 20 s:

| Smallest window | Stored | Quiet tenant's p50 |
|---|---|---|
| 32 KiB | 61,887 | 122 ms |
| 256 KiB | 186,873 | 177 ms |
| 2 MiB | 347,181 | 196 ms |

Closing the window cost four fifths of the throughput and bought little, because the delay was waits for a core, not queue. We saw two
causes and changed both at once, so we do not know their shares.

- The mean was over the target whatever the window. It now goes by the *best* of six rounds: a queue delays them all, and noise only some.
- It grew only when the leader held a quarter of it. With slow routers most of a window is in transit. It may now be 16 times what the
  leader holds.

Side by side again at load 76: 306,730 stored, against 368,212 with the 2 MiB floor. A higher floor was rejected, since 2 MiB is
100 ms of queue on a shard that does 20,000 writes a second, and a quiet tenant is promised 50.

An idle lease shard's window then crept up to 8 MB, one hiccup at a time, ready to swallow a flood. An unused window now closes by 2% a round.

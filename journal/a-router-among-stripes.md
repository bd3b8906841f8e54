# A router among stripes

**Problem.** Overloaded stripes that shared few cores delivered events seconds late, and some writes timed out where they should have been refused.

**A wrong guess.** We took it for a late feed, and planned a brake by which a router whose feed was late would have the leaders cut their credit.
But delivery is timed from when a write was due, and it came only 0.1 to 0.4 s after the write's own answer in most runs. It was the writes that waited.

**Cause.** The router had one process's share of the cores, beside 9 or 36 replicas of the same niceness. It read its sockets late. Requests that wait in a socket are not refused,
no quiet tenant passes them, and the pings that writes need wait behind them.

These runs offered 80,000 events a second for 5 to 8 s to `keyspace up` on two cores of a busy machine, with TLS. The rates stored varied twofold between runs of one build.

| Stripes | Niceness: router; stripes | Runs | Timed out, of each run | Quiet tenant's p99, s | Delivery's p99 less the write's, s |
|---|---|--:|---|---|---|
| 3 | 10; 10, as before | 4 | None | 0.3 to 2.7 | Up to 0.2 |
| 3 | 10; 15 | 2 | None | 0.1, 0.3 | 0.1 |
| 3 | **5; 10. Kept** | 2 | None | 0.2, 0.5 | Under 0.1 |
| 12 | 19; 19, as before | 6 | 0 to 44,000; some in five | 2.1 to 5.0 | Up to 1.8 |
| 12 | 10; 19 | 3 | 0, 253, 21,000 | 1.5 to 5.0 | Up to 0.5 |
| 12 | **5; 19. Kept** | 3 | None | 1.2 to 1.9 | Up to 0.3 |

The lease p99 was 4.4 to 6.6 ms before, and 5.4 to 7.5 ms after. Making the stripes nicer works as well, but leaves them less against any busy neighbour.

**Cost.** The router spends the cores on refusals. With mostly creates, twelve stripes stored 10,000 to 11,000 a second, against 10,000 to 24,000 before.

**What is left.** On twelve stripes the flood's write p99 is still over 3 s, which it spends in the router's queue.

# Polling a flood

## The problem

On the rig, the clients' machines were full at 122,000 to 150,000 events a second. An event router with no watcher took about 27 µs for a get and its swap.
Its floor is about 6: 2.3 for packing, 0.9 for unpacking, 1.2 for sockets, 0.5 for the cipher and 1 for frames.

[No one place stood out](what-a-router-spends.md). But system calls and Go's scheduler together were 30% of a profile at 40,000 a second, and the router made up to 14,000 writes a second.
We also timed a chain of dependent loads. Over only 4 MiB, each took 150 ns, so these machines have nothing between a core's own cache and memory. A thread that wakes on another core first fetches the code and the tables.

## What we did

A bulk router reads its busiest connections once a millisecond, one after another on one goroutine. It then passes on all their gets and writes, and writes each connection once.
`SO_RCVLOWAT` keeps the kernel from waking Go's poller meanwhile. Each millisecond starts a goroutine whether or not the last has ended, so more cores join in by themselves.

A connection is polled only while it brings 800 calls a second that stay open for 4 ms on average. So a lone caller never is.

These are single runs of 6 s on a quiet machine. The first row was being profiled, which flatters the second. Earlier runs of that build without a profile gave 126,000 to 150,000, 246 to 557 ms and 62 to 73 µs.
The later rows also have [the relay's fix](a-full-link-at-the-leader.md).

| | Rollout: stored/s | p99, ms | µs | No pods: p99, ms | µs |
|---|--:|--:|--:|--:|--:|
| Before | 122,000 | 770 | 77 | 285 | 77 |
| **Every 1 ms** | 150,000 | 209 | 61 | 97 | 58 |
| Every 2 ms | 150,000 | 174 | 61 | 184 | 59 |
| 1 ms, event processes on three threads and the pods' on two | 150,000 | 266 | 58 | | |
| 1 ms, event processes on two threads | | | | 631, storing 136,000 | 48 |

On four cores of an overloaded machine, polling halved the router's writes and saved no CPU that we could see. We nearly dropped it there.

## Pings that overlap

A round of reads waits until each client with an unsent write has answered a ping that left after the round began. A connection had one ping under way at most, so a round usually waited for two in a row.
A polled connection is now pinged for every round. With 45,000 events a second on four busy cores:

| | A round's wait in the router, ms | The write's median | p99 |
|---|---|---|---|
| One ping at a time, five runs | 6.4 to 25 | 77 to 253 | 182 to 639 |
| Overlapping, two runs | 1.8, 2.0 | 44, 49 | 130, 146 |

The same commit has a long poll write its connections each millisecond, and not only at its end. We did not time the two apart.

## Load that we did not tune to

Stock clientv3 called one event router with TLS. The store had 12 cores and the client 20. Each cell has two runs of 0.4 to 1.5 s, in turn. The host spoiled a third of each build.

| Callers; connections | Before: a second | Router's µs | After: a second | Router's µs |
|---|---|---|---|---|
| Gets: 1; 1 | 1,103, 1,089 | 452, 482 | 1,195, 1,066 | 314, 398 |
| 128; 2 | 57,300, 57,100 | 20, 13 | 52,600, 56,500 | 18, 12 |
| A get and a swap: 1; 1 | 380, 354 | 895, 1,011 | 407, 397 | 784, 804 |
| 16; 1 | 4,340, 4,150 | 84, 84 | 3,790, 4,140 | 78, 68 |
| 128; 2 | 14,000, 13,400 | 38, 38 | 12,100, 13,100 | 41, 34 |
| 1,024; 4 | 39,400, 42,200 | 31, 35 | 38,300, 36,000 | 26, 28 |
| 1,024; 256 | 37,500, 42,100 | 101, 92 | 43,400, 43,700 | 85, 83 |

So **callers that wait for their answers on a few connections lose up to a tenth**, which is the price of the millisecond. Waves of 4,000 had a median of 54 and 54 ms before, and 52 and 44 after.
A lone get and swap gains because a router that has just written no longer asks followers to vouch for the leader. The leader had to recall that router, and so asked them again itself.

## What gained nothing

Each is one run on the rig, against a spread of about a tenth in CPU.

| Change | Result |
|---|---|
| Huge pages for routers' heaps | 62 µs with no pods, as without. A dependent load over 128 MiB fell from 251 to 169 ns, but a fresh page cost four times as much |
| Cubic in place of BBR on every socket | 62 µs, and a p99 of 122 ms against 132 |
| Time slices of 0.6 ms for the event processes | 134,000 a second against 143,000, on a noisier host |
| Prefetching lines for writing, with `PREFETCHW` | The event routers took 5.3 cores against 5.2 |

A decoder of our own for HPACK was not built: under stock clientv3 the library's takes 4% of a router.

## What is left

The rollout's first client still has over 8 of its 9 cores busy: 3.1 in the event router, 2.0 in the pods' router and 2.9 in the generator. The generator alone then sends its slowest hundredth 21 to 117 ms late, and the target for the whole write is 40.
With 1.2 to 1.9 cores withheld, the last build stored 145,000, 150,000 and 112,000, at a p99 of 442 to 573 ms. We have no quiet rollout with the overlapping pings.

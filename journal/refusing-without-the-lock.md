# Refusing without the lock

## The problem

`overload-crowd` had a refusal p99 of a second, and [we had not found why](the-whole-rollout-before-and-after.md#not-solved). Each router used only 1.5 of its 8 cores, and its fair queue was short.
A CPU profile was flat. An execution trace was not: the four goroutines that read the flood's connections never waited for the network, and spent 60 to 65% of their time asleep on the writer's lock, or waiting to run after it.
So each router read about 140,000 requests a second, and the rest stood in the sockets, first come, first served.

The lock was held for under half of the time. What cost was sleeping on it: a goroutine that the unlocker wakes waits for a thread, on a virtual machine for over 100 µs, which is dozens of requests.
And the last fix had moved packing under that lock, in bursts of half a millisecond.

## Options

One run each of a short form of the scenario (5 s of tenfold load, a tenth of the nodes), on 16 cores of a busy machine. Its onset is a fifth of the run, so the p99s are high. Waits are of 2,000 ms in a trace.

| Version | Sent/s | Refusal p99, ms | Quiet p99, ms | Readers asleep on a lock or waiting to run, ms |
|---|--:|--:|--:|--:|
| Before | 300,000 | 1,008 | 897 | 1,297 |
| An inbox: one reader waits for the lock, and takes all that has gathered (an earlier, longer form) | 286,000 | 2,212 | 1,868 | 740 |
| The same, of at most 256 writes (on a busier machine, where "before" sent 219,000) | 283,000 | 1,139 | 1,270 | 1,015 |
| Bars alone | 300,000 | 1,245 | 1,188 | 563, once it had caught up |
| Bars and that inbox | 368,000 | 705 | 705 | 816 |
| **Bars, and an inbox for which a new goroutine waits** | 417,000, all that was offered | 106 | 133 | 396 |

**A bar** is the queue's last refusal of a greedy flow, kept where any goroutine can read it. It lasts a third of the flow's queue or, in a crowd, about half the time between its turns, so the flow asks again before it could have been served.
It is a cache and no controller: it follows a refusal, and what it refuses is added to the flow's sum when the queue next looks. Most writes that pass it are admitted, so the guess at who will be refused, and packing under the lock, are gone.

The unbounded inbox made things worse. A long wait made a large batch, which was out of the cache and held the lock longer, and answers waited behind it: the shard stored 46% of its capacity.

Barring every flooding flow, and not only greedy ones, refused two quiet requests in the queue's simulation. Barring for half a turn among few flows gave flows of large requests 8% less than their share.

Taking the lock once for each socket read would have been as good on paper. It needs a hook in the transport and a batch for each stripe, and we did not build it.

## A quiet write and the credit

We expected to let a quiet write overtake at the leader. There is nothing to overtake there: a leader keeps two entries in the log and gathers the third, which is proposed whole.
The wait that could go was in the router. Credit comes back when an entry is answered, just after the next has been proposed. So a write that waits for credit always misses an entry, and takes three to four entries' time where it could take two to three.
During a drain it waited for the whole credit to be answered.

A quiet flow, which is one that still has some of its head start, may now send 32 KiB without credit, and as much again each time that there has been room. It must also be next in the fair order, so a crowd of new flows starves no level.

| One run each | Quiet p50, ms | Quiet p99 under the tenfold load, ms |
|---|--:|--:|
| The half-size rig at 100 Mbit/s, whole run: before; after | | 74; 49 |
| `overload`, short form: before; after | 36; 26 | 84; 61 |

The rest is the credit's own time. Less would need a second window, on the entries in the log, or a lower target, which [costs throughput](credit.md#the-target-time).

## Clients that retry at once

With 200,000 writes in flight, a refusal takes 200,000 over the rate of refusing, and a quiet write on the same connections takes as long. The routers are no longer the narrow end. The generator is: it spends 12 µs on
each, mostly in cache misses, and the queue is in its buffers. 640632b did better by the quiet tenant because it [held refusals back](retry-storms.md), so that the queue stood in the router.

Only a signal from the client can tell a router how fast to let refusals go. The simplest that we see is a fixed window of refusals for each ping. We did not build it: it is that brake again, it would slow the refusals of
distant clients that do not retry, and no Kubernetes client retries this way.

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
Among 200 it gave one 66% of its share, which only `overload-shares` showed: such a flow has one request queued at most, and was barred through the moments when there was room for the next. Outside a crowd of 1,024, a flow with nothing queued is not barred. The share is then 99%.

**The crowd's onset is not solved.** Two whole runs were offered 520,000 and 655,000 a second, and had refusal p99s of 477 and 631 ms. The median refusal was slow only in the first four and six seconds, and 1 to 7 ms afterwards.
A flow must ask six times before it is greedy, so for a quarter of a second every request is packed and takes the lock, and on 16 cores the routers have little to spare for the backlog. A third run, with 2.7 cores withheld by the host, fell behind for good: 1,573 ms.
In one short run 8 of 900 quiet writes were refused in such a backlog, and we did not find why.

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

On that link the worst quiet write of a second was then 31 to 48 ms, apart from the surge's first, where the resting credit is a quarter of a second's worth. Two more runs had p99s of 65 and 72 ms for that.

The rest is the credit's own time. Less would need a second window, on the entries in the log, or a lower target, which [costs throughput](credit.md#the-target-time).
The target has since been allowed to grow to 80 ms where processes wait for cores, which undoes this gain and more. In alternating short runs of `overload`:

| | Stored/s, thousands | Quiet p50, ms | Quiet p99 under the tenfold load, ms |
|---|--:|--:|--:|
| With that allowance | 50, 43 | 59, 47 | 194, 151 |
| Without | 55, 49 | 29, 36 | 85, 78 |

## The disk

We put the half-size rig's three stores on one loop device, capped at 40 MB/s by the blkio controller. One run each, with a surge of 12 s, before that allowance:

| Offered/s | Stored/s | Refusal p99 | Quiet p99 | Lease p99 | The floor's sync p99 | Normal after |
|--:|--:|--:|--:|--:|--:|--:|
| 45,000 | 33,800 | 79 ms | 78 ms | 62 ms | 57 ms | 1 s |
| 225,000 | 21,700 | 10 ms | 139 ms | 54 ms | 51 ms | 6 s |

No write timed out, and every renewal and quiet write was stored. In the second run the rate swung between 6,500 and 33,000. Three machines' buckets were each trying one cap, which no real cluster has, so this needs a device for each store before it says much about the pacing.

## Clients that retry at once

With 200,000 writes in flight, a refusal takes 200,000 over the rate of refusing, and a quiet write on the same connections takes as long. The routers are no longer the narrow end. The generator is: it spends 12 µs on
each, mostly in cache misses, and the queue is in its buffers. 640632b did better by the quiet tenant because it [held refusals back](retry-storms.md), so that the queue stood in the router.
In the short form the routers went from 338,000 to 536,000 a second, and the quiet p99 from 975 to 659 ms. One whole run had 930 ms.

Only a signal from the client can tell a router how fast to let refusals go. The simplest that we see is a fixed window of refusals for each ping. We did not build it: it is that brake again, it would slow the refusals of
distant clients that do not retry, and no Kubernetes client retries this way.

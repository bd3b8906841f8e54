# Credit near capacity

## The problem

Once [gets were cheap](cheap-gets.md), the rig stored all 150,000 events a second if it had no pods. The p99 of a get was 55 ms, and of a quiet tenant's write 35 ms. Yet a get and its swap took 165 ms, and
the stores had half their cores free. Only the flood's writes were slow, so they had to be waiting for [credit](credit.md).

Credit is what the shard delivers in 20 ms. But a round trip includes a busy router's own delays, which less credit does not shorten. And once any write has been held back, the leader
drains the shard every 2 s to measure it, which is a stall.

## The options

| Option | |
|---|---|
| Aim for 40 ms always | Not built. Under heavy overload a quiet tenant waits for about the aim, and its target is 50 ms |
| Relax until a router refuses anything | Not built. After one hiccup the smaller credit would itself keep the shard overloaded |
| Relax until a router is *swamped*: overloaded, and asked for twice the cost that it serves | Chosen. A bulk shard then aims for 40 ms, and does not drain |

The cost is that under a mild overload a quiet tenant's write may queue for 40 ms, where it queued for 20. Offered six times its capacity, a leader was back at 20 ms within a second.

## What it gained

The rig ran floods of 6 or 7 s with TLS. The two builds were timed half an hour apart, with other work between them, so the gain is not this change's alone.

| No pods, and the host withheld under a core | Stored a second | The get's p99, ms | With its swap |
|---|--:|---|---|
| Before, two runs | 150,000 | 59, 54 | 161, 173 |
| After, one run | 150,000 | 53 | 85 |
| After, with batches that leave at 320 writes and not 1,024, two runs | 150,000 | 60, 47 | 113, 68 |

A swap then waited 0.3 ms in its router, and 4 or 5 ms at the p99. The flood's first second had a p99 of 84 to 155 ms, and the others 27 to 98.
In one more run each commit took 36 ms and not 3, and 99,000 a second were stored. We did not find out why.

On three full cores, three runs each showed no gain: 103 to 379 ms before, and 152 to 438 after. There the writes wait for CPU.

Two things were not worth keeping:

- **The smaller batches** lowered the median by a few milliseconds, which is within the spread of the runs.
- **A profile-guided build** ran beside a plain one on the same cores, four times. It took 54 to 75 µs an event against 60 to 68, and 46 s to build.

## What is left

With pods, the clients' machines have over 8 of their 9 cores busy, and the event routers have the lowest priority there. Each stage that passes through a router grows. These are medians and p99s in ms, from the quietest run of each load, with the smaller batches:

| | No pods | The whole rollout |
|---|---|---|
| A router pings a client | 0.4; 3 | 4.9; 34 |
| A router releases a round of reads | 0.9; 9 | 10; 53 |
| An entry commits | 2.1; 6 | 6.2; 18 |
| It is applied | 1.3; 5 | 2.6; 14 |
| A batch of gets, at the router | 8.3; 24 | 47; 105 |
| A write, at the router | 5.4; 13 | 21; 53 |

Those three rollouts stored 143,000, 150,000 and 135,000 a second, with a p99 of 504, 191 and 602 ms, while the host withheld 1.4, 0.5 and 3.6 cores. The target of 40 ms needs cheaper routers, or more cores for them.

## A leader fails at the peak

The whole rollout, in three runs of 8 s each. The host withheld 0.3 to 2.6 cores.

| The event leader is | No write was stored for, ms | Events not stored for the fault, as ms of the earlier rate | The lease gate |
|---|---|---|---|
| Paused | 269, 247, 290 | 323, 197, 543 | Held |
| Killed, and started again at once | 128, 191, 121 | 0, 1,170, 1,899 | Missed once, by 2 ms |

After a pause the rate was back in the next second. After two of the kills it halved, for two seconds and for the four that were left. Our guess is that the replica which catches up takes the new leader's link,
three quarters of which the flood needs. Holding that follower back would lengthen the time for which a second failure stops the shard, and we have not tried it.

On a rig of four cores, which could not carry its load, two of six pauses stopped writes for 2.1 and 2.8 s. In the one whose logs we read, the new leader resigned once and was elected again.

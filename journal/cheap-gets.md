# Cheap linearizable gets

## The problem

Nine in ten Events of a crash loop are [a linearizable get and then a swap](the-calls-that-kubernetes-makes.md). With that mix the rig stored under half of the flood, and had cores to spare.

A get had a goroutine, a context, a channel and a frame of its own, and its value crossed the leader's link unpacked. Each round of reads also ended the batch of writes that was
gathering and asked a quorum, so gets multiplied the commits. And a get waited out the round before its own.

## What we changed

The drill sent the true mix with TLS, beside 100 renewals a second. The store had three cores of a busy machine, with its logs in memory. The figures are the CPU of the event shard's processes
for each of 20,000 events a second, in three runs of 4 s, each commit in turn with its parent.

| Change | Parent, µs | With it, µs |
|---|---|---|
| A router makes one read for the gets that have gathered. The replica finds their keys together, and sends the values packed | 113, 113, 114 | 110, 113, 112 |
| Rounds of reads gather as batches do, may overlap, and are confirmed by the commit of the next entry | 98, 103, 98 | 93, 91, 94 |

Other work landed between the two rows.

**Batching gained nothing by itself at this rate.** We had expected 30 µs. The cores were full both times, and our guess is that what it saved went into more and smaller rounds. The get's median did fall,
from 8.4, 13.6 and 84 ms to 5.5, 5.8 and 7.1. The cost of an event depends on its rate far more than on either change: a later build took 90 µs at 20,000 a second, 54 at 40,000 and 41 at 55,000.

## Where a get waits

We timed each stage, at 40,000 events a second on the same cores, which were five sixths busy.

| Stage | Median, ms | p99, ms |
|---|--:|--:|
| A get waits for its batch to leave | 0.7 | 9 |
| From one round to the next | 4.6 | 22 |
| A router releases the round, having pinged its clients. The slower of two counts | 3.5 | 30 |
| The entry commits | 2.2 | 16 |
| It is applied | 0.7 | 10 |
| The leader finds the keys and writes the answers | 0.0 | 2 |
| The whole read, as the router sees it | 21 | 56 |

No stage stands out. A get passes between processes about ten times, and on busy cores waits each time. [Doing without the recall](what-a-get-settles.md) did not help.

## Load that we did not tune to

Stock clientv3 with TLS, whose callers wait for their answers, shared four cores with the store. There is one run of 1.5 s for each cell, so only large differences count. None was slower.

| Callers and connections | 5fccd61: a second; median | With both changes |
|---|---|---|
| A lone get | 768; 1.1 ms | 2,249; 0.4 ms |
| A lone get and swap | 351; 2.4 ms | 734; 1.3 ms |
| A lone list of 500 keys | 321; 2.8 ms | 506; 1.9 ms |
| A lone get beside 63 writers | 404; 2.2 ms | 538; 1.7 ms |
| Get and swap: 16 on 4 | 3,078; 4.9 ms | 5,188; 2.9 ms |
| 1,024 on 8 | 15,578; 64 ms | 20,121; 48 ms |
| 1,024 on 256 | 11,628; 85 ms | 17,634; 56 ms |
| Waves of 2,000, four times a second | 101 ms | 75 ms |

In two runs of 24 and 28 s with Events that live 8 s, all of 35,000 a second were stored, at 57 and 60 µs. The first grew slower towards its end, which we took for expiry. The second did not.

With 35,000 a second on four cores, killing the leader gave a write p99 of 350 ms in the worst second, and so did pausing it. Nothing was refused, and the backlog was gone within two seconds.

We did not measure zones 2 ms apart.

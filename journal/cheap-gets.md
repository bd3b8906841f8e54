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

Stock clientv3 with TLS, whose callers wait for their answers, shared four cores with the store. Each cell is the range of three runs of 0.8 s, in turn. The later build has all the work on routers and commits too.

| A second | 5fccd61 | The later build |
|---|---|---|
| A lone get | 830 to 1,910 | 1,240 to 1,690 |
| A lone put | 880 to 1,330 | 1,060 to 1,290 |
| A lone get and swap | 360 to 740 | 480 to 590 |
| A lone list of 500 keys | 280 to 450 | 300 to 340 |
| A lone get beside 63 writers | 230 to 400 | 250 to 470 |
| Puts: 1,024 callers on 8 connections | 32,000 to 46,000 | 38,000 to 40,000 |
| Get and swap: 128 on 8 | 5,800 to 7,900 | 9,500 to 12,600 |
| Get and swap: 1,024 on 256 | 7,200 to 11,800 | 13,200 to 14,300 |

Only the last two differ by more than the runs do. A first, single run had shown lone callers to be two or three times as quick, which was the machine's noise. In that run, waves of 2,000 gets and swaps had a median of 75 ms, against 101.

In two runs of 24 and 28 s with Events that live 8 s, all of 35,000 a second were stored, at 57 and 60 µs. The first grew slower towards its end, which we took for expiry. The second did not.

With 35,000 a second on four cores, killing the leader gave a write p99 of 350 ms in the worst second, and so did pausing it. Nothing was refused, and the backlog was gone within two seconds.

We did not measure zones 2 ms apart.

# Fair queuing, and when to shed

## The problem

Four demands pull against each other.

1. Under tenfold overload the excess is refused within 100 ms, and cheaply.
2. A quiet tenant passes, beside one heavy flow or ten thousand.
3. All 6,000 lease renewals a second are one flow. A 600 ms failover makes it the heaviest flow on the shard, with the oldest
   backlog. None may be refused.
4. A bulk load from 4,000 goroutines on a slow machine has a standing queue of a second or two. etcd serves it, so we must.

CoDel and its relatives see a standing queue in 1, 3 and 4 alike. Shuffle sharding, as in Kubernetes, fails 2: with 64 heavy flows a
quiet one has no clean queue 99% of the time.

## Considered on paper

| Option | Why not |
|---|---|
| Deficit round robin, with new flows first | A round of 10,000 flows takes 66 ms at 150,000/s. And a heavy flow whose queue was just shed is "new" again |
| Start tags in a count-min sketch | With 10,000 flows in two rows of 32,768, 7% of quiet flows inherit a heavy flow's tag |
| One shedding mode for the level | The lease flow inherits the strict limit from another tenant's flood, and loses its failover backlog |
| A rate for each flow, set by feedback | One more control loop. The queue's virtual clock already moves at the fair rate |

## What we built

Start-time fair queuing, with exact state for 65,536 flows. Patience is the default, and strictness is something that a *flow*
earns by reaching a generous limit as the heaviest. That separates 1 from 3 and 4 without guessing: a closed loop's backlog is bounded
by its concurrency and a failover's by its length, while a flood's reaches any limit. A flooding flow is admitted only if its start tag is
within the distance that the clock has lately moved in 20 ms, which is one comparison. A request under tenfold overload costs 20 ns with
one flow, 62 ns with 10,000 and 110 ns with a million (`BenchmarkQueue`, busy machine).

## What the simulation found (40,000/s capacity, 400,000/s offered)

| Fault | Figure | Fix |
|---|---|---|
| 10,000 new flows each spent a burst credit of 16 requests. For four seconds they were level with the quiet ones | Quiet p99 407 ms, 6 of about 320 refused | A flow loses its credit when it is first refused, and the credit is 8 KiB |
| With 100 flows, each had to fill the level by itself to be found out, and the last had 16,000 queued | Heavy p99 2.2 s; some refused after 3.2 s | For a second after an overflow, no flow may get as far ahead as the one that overflowed. p99 354 ms, all of it at the onset |
| After a 4 s stall, the lease flow's expired requests marked it as flooding | 4,151 new renewals refused during the drain | No blame during a stall or for 500 ms after |

With those the quiet p99 over the whole run was still 134 ms beside 10,000 flows, all from the first half second. We wrote that this
could not be fixed, since a quiet flow's first request and 10,000 heavy flows' first requests look the same, and left 500 ms out of the test.
That was wrong. They differ as soon as a heavy flow asks again, 25 ms later, but the queue took no notice until it had served the first.

| 10,000 flows, 12 s, three seeds | Quiet requests over 50 ms, at a capacity of 40,000/s | At 7,500/s | Refusals over 100 ms, at 7,500/s |
|---|---|---|---|
| Before | 4 to 12 of 490 | 49 to 59 of 590 | 5.2% |
| Asking again spends credit at once | 0 to 2 | 21 to 27 | 3.6% |
| And in a crowd of 1,024, a third waiting request is refused at once. Kept | 0 to 2 | 21 to 27 | 0.7% |
| The same for a second request | 0 to 2, and one refused | 19 to 25, and one refused | 0.2% |

The test holds the whole run to 50 ms again. On a slow shard the onset still costs a quiet tenant about half a second.

## What real processes found

- At 1.3 times capacity the backlog took many seconds to reach a limit, and requests waited the full 3 s. Events hold an apiserver's
  slots while they wait, so the bulk level now also blames a backlog that is 400 ms old and has grown 5% at four sweeps in a row. In
  simulation the longest wait is then under 700 ms. Other levels do not, since a bulk load that ramps up slowly looks the same.
- The shard client calls 50 ms without an answer a stall. A shard short of CPU does that all the time, so by our reading no flow was
  ever blamed. A stall now has to last 150 ms more.
- 10,000 namespaces against a shard that stored 16,000/s kept 3 s of queue for ever, with a refusal p99 of 3 s. The simulation had run at
  40,000/s, and showed the same at 8,000. There were three causes. Blamed flows all stood exactly at the clock, so each round began with all of
  them due at once; they now get a phase. Serving one early flow from a short queue made the clock leap a round; it now moves at most twice
  its due. And a flow that sends 8 times a second is sometimes silent for a second: 60 a second were forgiven, and each then queued for 3 s. Forgiveness
  now takes longer in a crowd. The simulated queue settles at about 200 requests, not 4,500.
- What a flow queued before it was blamed is served late or expires at 3 s. Beside 10,000 flows that is over 1% of all refusals, so their p99 is
  3 s. We tried dropping that backlog at the next sweep. In simulation the crowd's refusal p99 fell to 976 ms, but that of one flow and of 200
  rose from 0 to 105 and 226 ms, and the crowd no longer settled. Not kept; finding the crowd out sooner, as above, cured it.
- With clients that retry at once and keep 200,000 writes in flight, refusals took 2.6 s at p99 on a very busy machine and 1.2 to 2 s on
  8 cores. That is about the writes in flight over the rate of refusing, so the queue is in the connections, where admission cannot reach it.
- A lease leader paused during `lease-flood` (100,000/s, busy machine): a gap of 311 ms, and all 132,000 renewals stored.
- Not solved: a crowd in which every flow is only 1.3 times its share. Each has the same burst credit as a quiet flow, and at one
  request a second takes half a minute to show that it is greedy. The quiet flows wait 1 to 2 s meanwhile.
- A generator with a bound on writes in flight is a closed loop. Small drills therefore show long waits and few refusals, as designed.

The byte budget is in [the-end-of-the-budget.md](the-end-of-the-budget.md), and clients that retry at once are in
[retry-storms.md](retry-storms.md).

## One rule in place of blame, ceiling, crowd and hurry

Each flow used to be found out by itself, and remembered as flooding. That took a second heap, a ceiling to spread the blame, a census, a phase, an estimate
of the virtual clock's speed, a way to hurry that clock, and an excuse for stalls. Now a *level* is overloaded, and a flow's fading sums say whether it asks
for more than an equal share. Such a flow may queue 30 ms of what it is being served: the same law as [credit](credit.md).

| Tried | Result |
|---|---|
| Let every request of a flood wait 25 ms, and drop it from the head. No prediction at all | On paper only. Every refusal is late and cache-cold, and at twice a slow shard's capacity the backlog from the onset is 13% of all refusals, each a second late |
| Measure waits in time that the shard was serving, to excuse stalls | On paper only. On a shard that makes room every 100 ms, a refusal would take 500 |
| One threshold for "over its share" | With 2 requests of slack, in a version that left a waiting flow its head start, quiet tenants at half a share beside 10,000 flows had a p99 of 205 ms. With 4, the crowd's own p99 was 3 s |
| Two: one request over makes its waits short, and three take its head start. **Kept** | No quiet request refused in 16 seeds |
| A flow's second waiting request is already a flood's | 2 to 7 quiet requests refused as a crowd arrived, and twice the late refusals: they were stuck behind patient ones |
| 30 ms of queue on any shard | With room made every 100 ms, shares were 27 to 1, since whoever asks most gets what arrives in between. It is now at least 1.5 round trips |

At first every flow could have one item waiting. In the model that only made a sixth to a half of a crowd's refusals take up to 90 ms, and we let it stand. Real routers had to pack and hold
each of those, fell behind, and the queue moved into the sockets: `overload-crowd` had a refusal p99 of 1,655 ms. Among 64 flows or more, the 30 ms now bound the whole level.

What it costs. In a crowd of 10,000 flows 1% of the refusals come after up to 90 ms, where they came at once; the test's bound on those became the promised 100 ms.
A request under tenfold overload takes 22 ns with one flow and 150 ns with 10,000, against 20 and 62 (both on a busy machine). In one seed of 16 the quiet p99 over a
crowd's onset was 70 ms, against the test's 50. The one special case left is the crowd trigger: without it 1.5% of a crowd's refusals took over 100 ms.

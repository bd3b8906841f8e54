# One sick router stalled the linearizable reads of all routers

**Found by** an independent test of [settled writes](late-write-after-read.md), whose fix had caused it.

**How it showed.** A router that wrote leases was paused again and again for 2.5 s. From the third pause on, gets at another router waited the whole 2.5 s.
With 20% loss to that router their p90 was 280 ms, and with its uplink full 700 ms.

**Cause.** Each late answer to a recall raised the leader's wait for that router eightfold, up to 5 s, and prompt answers did not lower it.

**Fix.** The wait follows the shorter of the router's last two answers. On a critical shard it is at most 100 ms and two commits, so it still grows
where the whole network is slow, and a router that is slower than that gets only 50 ms. See `proposer/slack.go`. The rule that keeps answers right is unchanged.

| Gets at the sound router | Before | Limit of 200 ms | Limit of 100 ms, kept |
|---|---|---|---|
| Pauses, worst | 2.5 s | 64 ms | 65 ms |
| Loss, p90 | 280 ms | 59 ms | 64 ms |
| Full uplink, p90 | 700 ms | 298 ms | 147 ms |

Each new figure is from one run. A read can wait for the round before its own too, which is why it exceeds the limit.

**Tests.** `TestARouterThatKeepsPausingCostsReadsLittleEachTime` and `TestACriticalShardWaitsForASlowRouterOnlyIfItsReplicasAreAsSlow` failed before.

**That limit starved writes.** A router that was steadily slower could write to a critical shard only between reads. So an overtaken write now begins a *turn* of four round trips,
in which the limit does not hold, and a rest of up to 1 s follows. A router that only pauses has a short usual round trip, and so gains nothing by a turn.
The test is `TestASlowRouterAndACriticalShardsReadsTakeTurns`. The table above is from before turns; a full uplink will again slow reads during them.

| 100 puts a second, beside 50 gets a second elsewhere. One run each | Puts failed | Puts' p50 | Gets' p50 and p99 |
|---|---|---|---|
| A router 150 ms away, no turns | All 1,555 | | 43 and 94 ms |
| Turns of two round trips | 0 of 1,547 | 0.35 s | 43 and 325 ms |
| 700 ms away, no turns | All 1,530 | | 41 and 108 ms |
| Turns of two round trips | 755 of 1,535: each turn passed only one credit's worth | 5.5 s | 67 ms and 1.4 s |
| Turns of four, kept, on a less busy machine | 0 of 1,600 | 1.4 s | 61 ms and 1.4 s |

**Cost.** While such a router writes, a critical shard's reads wait for one or two of its round trips, half of the time or more. On other shards they always do.
A write can need several round trips, so with round trips over about 1 s some may not fit into their 7 s. That was not measured.

# One sick router stalled the linearizable reads of all routers

**Found by** an independent test of [settled writes](bug-late-write-after-read.md), whose fix had caused it.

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

**Cost.** On a critical shard, the writes of a router that is steadily slower than the limit pass only between reads. With the full uplink and 50 gets a second,
none of its 796 puts failed, but the worst took 3.7 s. On other shards such a router still slows reads by its round trip.

# Uneven Leases hold up all other requests

**Found by** an independent tester. The lease shard stalled for 60 ms each second, and nodes made 250 requests a second that waited for a webhook. Cached gets then took 6 s through the gateway, and 7 ms with 22ef8551.

**Cause.** [The last gate](a-flood-of-gets-passes-the-gateway.md) was steered like that of Events, by the slowest Leases of each moment. Every stall halved its seats, though its requests delayed nothing.
It also began with 32 seats, and rested every 4 s, with no flood at all.

**Fix.** That gate is now open, with no rests, until the median of the Leases has been 10 ms over its base, and twice that base, for two rounds of half a second. A flood delays most Leases all the time, and a stall does not.
The gate opens again once its seats are no longer all wanted. Its base doubles in each calm round, so a store that has become slow is soon taken for normal.
With the 10 ms alone, the noise of a starved machine, where Leases took 120 ms, kept the gate at 16 seats. Writes share one turn there, and each kind of read has its own.

**Why they still queue.** A flood of gets gave Leases a p99 of over a second while the gateway let all pass. To keep 100 ms it must pass fewer than arrive, so the rest must wait or be refused.
Sparing quiet callers altogether would not do, since 60,000 nodes that each ask once a second are such a flood.

**Tests.** `TestUnevenLeasesHoldUpNoOtherRequests` and `TestAFloodOfOtherRequestsSoonStopsDelayingLeases`. `TestOtherCallsWaitInTurn` had expected gets to wait that delayed no Lease. Its gets now do delay them.

**Cost.** A flood of gets delays Leases as in 22ef8551 for its first two seconds or so. When the lease shard becomes slow for good, a busy gate holds requests for a few seconds.

Starved cores still close the gate. On four crowded ones, where Leases took about 50 ms at the median with either gateway, the tester's gets took 39 and 74 ms, against 19 ms with 22ef8551.
The writes that waited for the webhook took 1.3 and 2.6 s, against 1.0 s.

The gate also holds a flood less tightly than before. With 400 callers of gets on those cores, Leases took 38 ms at the median and 92 ms at the p90, against 108 and 252 ms with 22ef8551, and a third fewer gets passed.
Their p99 over the 25 s, which include the flood's start, was 345 ms against 414 ms. That is one run each.

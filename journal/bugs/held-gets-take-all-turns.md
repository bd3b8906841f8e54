# Held gets kept serializable reads waiting in the router

**Found by** an independent test of [seals](an-event-outage-held-up-lease-reads.md).

**How it showed.** At 1,000 gets a second on the lease shard, while its linearizable reads waited for seals, serializable gets had a p99 of 1.0 to 1.1 s.

**Cause.** A router runs 1,024 small reads of a shard at a time, or 128 of a critical one. A linearizable get keeps its turn while the leader holds it for a client's ping or a young seal,
and serializable reads and health checks needed the same turns.

**Fix.** Those two kinds have turns of their own. A linearizable get still queues behind held ones, but would be held by the same thing.

**Not chosen.** Giving up a turn after some time. The router cannot tell a held read from one behind a full link, where the bound is what keeps flows fair.

**Cost.** A router can have three times as many small reads of a shard under way as one kind may. That was not timed.

**Test.** `TestHeldGetsKeepNoOtherKindOfReadWaiting`, with a fake shard that holds the get which has the only turn.

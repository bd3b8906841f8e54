# A watch that waited for a stripe never ended if its router missed the leader

**Fixed.** It came with [the fix for an outage of a whole shard](a-striped-shards-outage-ended-watches.md). **Found by** an independent tester, who read the code.

**How it showed.** A router is cut from one stripe and from the ordering group's leader. It cannot ask the other router, so it keeps its clients. That one goes on writing, and reaches only the leader.
If it reaches the followers too, leadership just moves, and the watch ends in time, as our first try showed.
A watch of a range that required no leader was still silent after 55 s, though the manual says that it ends within 45 s while the ordering group has a leader.

**Cause.** `noteStalls` stopped its timers whenever the router reached no leader, and took that for a shard which stores nothing.

**Fix.** The timers also run while a follower has said, within 3 s, that it is applying a leader's entries. A router that reaches no such follower cannot tell a partition from an outage, so there the watch stays open, as in a shard without stripes.

**Test.** `TestAWatchThatWaitsForAStripeIsEndedThoughItsRouterMissesTheLeader` fails without the fix. We know of no cost.
On real processes the watch then ended after 36 s, in two runs of two. A first version, without the 3 s, stayed silent in one run of two. We did not find out why, and suspect a new term, in which no follower is healthy for a moment.

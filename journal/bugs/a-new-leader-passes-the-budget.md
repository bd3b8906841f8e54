# A full shard takes the writes that are under way as its leader changes

**Found by** `TestABurstOfCreatesLeavesRoomToBeginADelete` on [starved cores](starved-leaders-hand-over-in-circles.md), also with 22ef8551. We first blamed the test, and had it pass over bursts in which the leader changed.
An independent review of that change reproduced the excess on the real programs.

**How it shows.** A shard with room for 16 keys is full. Its leader is paused, and 16 more creates are sent. It then held 31 keys, in three runs of three.
The manual says that such keys are never taken. A shard that is a quarter past its budget also refuses the timestamp with which Kubernetes begins a delete.

**Cause.** A write that a router sends again may be in the log already, and only the log can say so. So the new leader appends it without asking the budget. The excess of one change is bounded by the routers' credit.

**Fix.** The leader now asks the budget about such a write too. If there is no space, it appends the command with a mark. The state answers a marked command with the earlier attempt's outcome, if its session has one.
Otherwise it records a refusal there, so no other attempt can run either, and the router can report that the space is exceeded. The command keeps its body, from which an earlier reply is rebuilt.

**Rejected.** The leader could refuse such a write before the log. But its router cannot report that as a refusal, so the call would end with no known outcome, even if the write had run.
Nor can the leader look the session up: an earlier attempt may be queued, or held by a stripe.

**Tests.** `TestAFullShardTakesNoNewKeyAsItsLeaderChanges` found 31 keys in two runs of two without the fix, and passed three of three with it. `TestAnUnaffordableAttemptIsRefusedOnlyIfNoneHasRun` has the state's rule.
`TestABurstOfCreatesLeavesRoomToBeginADelete` is again as it was at 22ef8551.

**Cost.** The mark needs cluster version 10, so an upgraded cluster keeps the old behaviour until `finalize`. A write that has run already counts twice against the budget until its second attempt is answered.

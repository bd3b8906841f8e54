# A full shard takes the writes that are under way as its leader changes

**Open. Found by** `TestABurstOfCreatesLeavesRoomToBeginADelete` on [starved cores](starved-leaders-hand-over-in-circles.md), also with 22ef8551. We first blamed the test, and had it pass over bursts in which the leader changed.
An independent review of that change reproduced the excess on the real programs.

**How it shows.** A shard with room for 16 keys is full. Its leader is paused, and 16 more creates are sent. It then held 31 keys, in three runs of three.
The manual says that such keys are never taken. A shard that is a quarter past its budget also refuses the timestamp with which Kubernetes begins a delete.

**Cause.** A write that a router sends again may be in the log already, and only the log can say so. So the new leader appends it without asking the budget. The excess of one change is bounded by the routers' credit.

**Not built.** The leader could refuse such a write before the log, but its router cannot report that as a refusal, so the call would end with no known outcome.
The fix is an entry that asks only for the earlier outcome, and records a refusal if there is none. That changes the log's format.

**Test.** `TestAFullShardTakesNoNewKeyAsItsLeaderChanges`, as a known bug. It first requires the budget to hold with no pause.

# On a slow network, swaps were refused for the gets that waited

**Found by** our long fault suite: `TestSlowNetworkKeepsItsLeader` had one write refused with `too many requests`. It had passed in every CI run before, by luck.

**How it showed.** With 300 ms on every link, ten runs side by side on a busy machine: 4 failed, and 3 on dc74617. With a line of logging at each refusal, 9 of 14 failed.

**A wrong guess.** We first blamed the newest change, in which reads of one key overtake its writes. dc74617 lacks that, and failed as often.

**Cause.** A [failed swap is answered by a read](failed-swap-does-not-settle.md), which took one of the 128 turns that a router has for a critical shard's gets. When a get takes over a second, about a hundred a second
use them all, and the swap was shed with the gets. In 29af93a no write depended on those turns.

**Fix.** The reads of Txns that write have turns of their own, as many as gets have. 20 of 20 runs then passed, side by side on the same machine. The test is unchanged.
`TestHeldGetsKeepNoOtherKindOfReadWaiting` shows it without luck.

**Not chosen.** No turn at all, since the write has already had its credit. A flood of stale swaps would then have no bound on its goroutines, which renewals wait behind.

**Cost.** A router can have twice as many small reads of a shard under way. That was not timed.

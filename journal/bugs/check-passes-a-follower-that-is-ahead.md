# `check` passed a follower that was wrongly ahead

**Found by** an independent test of recoveries, after [two builds had diverged](an-older-build-replays-a-recovery-by-its-own-rules.md).

**How it showed.** A follower had ended a lease that the others kept, so it was one revision ahead. On the idle shard, `check` passed.

**Cause.** Replicas are hashed at the leader's revision, and up to there they were alike.

**Fix.** After hashes that agree, the command notes the furthest follower's revision, and fails if the leader does not reach that within 10 s.
It rebuilds nothing. After the next write the hashes differ, and the usual rules decide which side is wrong. The replicas' own periodic check sees it only then.
So does the command in a stripe, whose followers take revisions from the ordering group themselves and may rightly be ahead.

**Cost.** Two more requests for each replica's status.

**Test.** `TestAFollowerMayBeAheadOnlyUntilItsLeaderHasAppliedAsMuch`.

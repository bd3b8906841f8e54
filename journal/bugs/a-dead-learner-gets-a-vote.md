# A dead learner got a vote

**Found by** an independent review of [the refusal to recover a growing shard](an-old-voter-serves-after-a-recovery.md). The bug is older than that.

**How it showed.** A growth from three to five is interrupted, and two voters and a learner die. With one voter's machine started empty, `recover` restarts the shard, and 10 ms later makes the dead learner a voter. Two of four run, and the shard stops again.

**Cause.** A new leader counts every peer as just heard, so that each has a full timeout to answer. What a dead learner last said, that it is proven and current, still stood. So it looked fit for two heartbeats, which is when `recover` asks for the next promotion. `apply` could do the same after any election.

**Fix.** A learner is promoted only if it has been heard since the election.

Forgetting at each election that peers are proven would mend every use of "fit" at once. The other uses choose a successor or compare disks, where a wrong guess costs one failed handover, so we left them.

**Cost.** At most a heartbeat for each election during a growth.

**Test.** `TestANewLeaderPromotesOnlyALearnerThatHasAnswered`.

# `verify` failed for good over a shard that was no longer followed

**Found by** an independent tester of the fix that makes `verify` report stalls.

**Cause.** Events stalled under `--everything`, and the follower was restarted without that flag. No later segment came to end the stall, and `verify` asked only whether the cluster still had the shard.

**Fix.** It also asks whether the latest setting follows it.

**Test.** `TestVerifyForgetsTheStallOfAShardThatIsNoLongerFollowed`.

**Cost.** None.

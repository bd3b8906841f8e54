# A lagging watch heard of a compaction only once there was a leader

**Found by** reading. It is fixed.

**Cause.** An export ends watches with a compaction, and a watch of a later revision must be told too. So the feed asked, at each compaction that it skipped to, whether the shard had moved out.
That read needs a leader, and the feed made every watcher wait for it.

**Fix.** The feed skips at once. Another goroutine asks, and wakes the watchers again if the shard has moved out.

**Test.** `TestOnlyAFutureWatchWaitsForALeaderToHearOfACompaction`.

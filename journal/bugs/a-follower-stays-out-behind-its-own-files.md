# A follower stayed out on a disk that was full of its own log

**Found by** an independent tester.

**How it showed.** 18 MB of keys were overwritten at up to 12 MB/s, on disks of 400, 400 and 150 MiB, while replicas and machines were killed. The small disk ended with 128 MB of log and 4 MiB free.
Its replica was still out 75 s after the load and the faults had ended, and so were the other shards' replicas on that disk. Both peers were healthy.

**Cause.** Each restart ended a lean snapshot that was waiting for its compaction, so the log grew down to the reserve. Neither its own snapshot nor the leader's then fitted beside that log, and nothing else could remove it.

Two more ways to stay out were shown by the new tests:
- A follower with room for entries, to which the leader could only send a snapshot that did not fit beside its files. The leader sent it again and again.
- A follower whose disk could not hold the shard's usual history. Nobody compacted for it.

**Fix.** [One rule](../a-way-back-for-every-follower.md): it has the leader shorten the history, and deletes its own files if only they are in the way and a majority has all of them.

**Tests.** Both cases of `TestAFollowerReturnsThoughItsOwnFilesLeaveNoRoomForASnapshot`, and `TestAFollowerReturnsThoughTheUsualHistoryNeverFitsOnItsDisk`, timed out without the fix.
`TestALogIsSpareOnlyBesideAWholeMajorityThatHasAllOfIt` and `TestAnAbandonedLogIsWholeOrLostAfterACrashAtAnyStep` cover the deleting.

**Cost.** The rebuilt replica counts as lost until it has caught up, and costs an election. The small disk still fills under such restarts: the fix only brings its replica back. No format changed.

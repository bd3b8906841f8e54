# Writes filled the tight disk of a follower that its quorum needed

**Found by** an independent tester, as a hole in the fix for a backlog that fills the disk. One replica was dead, and another leapt with 120 MiB free while a client wrote 3 MB/s. It dropped out for good, with 2 MiB of keys. Once that happened with no gap.

| Cause | Fix | Test, which failed without it |
|---|---|---|
| The entries after the gap were moved in one write, so more than a segment of them, or half the free space, kept every segment | `Repack` moves them out of one segment at a time, and removes that. Segments are 8 MiB during a gap | `TestALogWithMuchAfterItsGapIsFreed` |
| The leader let a minority of full disks drop out, even when another replica was gone already | Absent replicas count toward that minority. Writers are then held back for the full disk, which may use the reserve as far as its log could anyway | `TestBusyWritersDoNotFillADiskThatTheQuorumNeeds` |
| A state that lacked history gave no snapshot. After a restart from the snapshot that a full disk saves, the next one waited for ever | Only a backup waits for a complete state | `TestAStateThatLacksHistoryCanStillReplaceItsLog` |
| A disk counted as unable to save a snapshot that was small enough to pass | Both use one rule | `TestASmallSnapshotIsAwaitedThoughItNeedsTheReserve` |
| A replica that had dropped out kept 91 MB of history, since it could not log the compaction | It comes back for the leader's snapshot, once the leader would send that and it fits | `TestAReplicaOnAFullDiskTakesItsLeadersSmallerSnapshot` |
| Found by reading: a read failed if its entries were moved meanwhile | It looks again | `TestAReadFollowsEntriesThatAreMoved` |

The entries after the gap also counted as log that a snapshot would free, so the follower stopped fetching once they took its room. They no longer do, and writers must leave as much room again for the gap. Only the tester's case covers that.

**What failed.** Holding writers at the usual floor refused every write for as long as the third replica was away, since the disk began below that floor.
We did not have a full replica give up its log: one more failure before it was rebuilt would then need `recover`.

**The tester's cases** passed in 3 of 3 runs each, and no replica ran out of space. They depend on speed: on the same busy machine the old code passed once each too, but logged the refused rewrite in one and dropped out for 5 s in the other.

With all three replicas up, no gap, 150 MiB free and 40 s of large writes, the old code stayed out for the 80 s that we waited. The new was back 36 s after the load, in spite of a power cut.

**What was left.** A replica whose own snapshot did not fit stayed out for as long as its leader still had the log that it missed. [That was fixed later](a-full-disk-waits-for-the-leader-to-drop-its-log.md).

**Cost.** In those cases the writer is held back, to a little over half its rate. No format changed. A replica's status has `first_index`.

# A follower filled its disk with history that was already compacted

**Found by** an independent tester. A follower missed 200 MiB of writes to 14 MiB of keys, and one Compact at their end. It returned with 170 MiB free, fetched the log until 34 MiB were left, and stayed out.
If the other follower died as it returned, the shard took no write for 25 to 58 s. [Stripes on one tight disk](stripes-gaps-fill-a-tight-disk.md) failed for the same reason. Nothing was lost.

**Cause.** Nobody compared the backlog with the follower's room. Every earlier fix began once the disk was full, and relied on a snapshot of the follower's own.
But that state has all the history until the compaction is fetched. By then a quarter of what is left, which is all that a peer's snapshot may take, was too little.

| Option | Verdict |
|---|---|
| Let a peer's snapshot borrow from the reserve | Not built. It would pass this case, and fail again with keys over 29 MiB, or 112 MiB on a real disk. The follower would still drop out first, and the way back needs a leader |
| Fetch less at a time, and save more often | [Failed earlier](stripes-gaps-fill-a-tight-disk.md). It still fetches all that history |
| A full replica gives up its log | No. One more failure would then need `recover` |
| The leader sends a snapshot in place of entries that it holds | Not built. It needs a way around the Raft library's account of the follower |
| **The follower asks how much it has missed, before it has used its room** | Kept. Neither consensus nor any format changes |

**Fix,** in `catchup.go`. A follower takes a quarter of its room, shared between the stripes of its disk, for entries that were committed before they were sent. Halfway through it asks the sender for the backlog's size.
If that does not fit and the sender's keys would, it ignores such entries, as if the network had lost them. It declines the log once the sender's state is small enough, or after 30 s.
The sender then saves a whole snapshot and drops that log at once. An older build does not answer the question, and the follower then fetches the log as before.

It does not wait if the sender cannot save a snapshot. Nor does it if the leader needs it and has not had it leap, since it could then acknowledge nothing.

**What went wrong on the way**

| Try | Result | Why |
|---|---|---|
| The first build | No change at all | A peer that consensus knows has no admin address, and the failed question was taken for "go on" in silence. It is now logged |
| Leave the kind of snapshot to the sender | Seen in that run's log | It had begun a lean one, and waited 20 s for a compaction that never came. A decline now ends that wait |
| Count the backlog as the follower's own files, so that the leader compacts early | Removed | It can only be allowed to a disk above its floor, or a minority would hold writers back. The test's disk was below it |
| Decline as soon as a snapshot would fit | Stripes caught up in 10 of 10 runs, but in 2 the shard then refused even quiet writers for a minute | The two snapshots were mostly history, and took 55 and 93 MB of the 134 left. They now wait until history is a small part |

The last row showed a second bug. A tight disk replaced a snapshot of 24 MB by one of 9 only after 8 MiB more of log, for which it had no room, or if it was over twice the allowance.
It now does so whenever a new snapshot would be a fifth, and 8 MiB, smaller. `TestATightDiskReplacesASnapshotThatHasBecomeTooLarge` covers that.

**Results,** on four busy cores. Both of the tester's cases failed with f84e26c8's way of catching up. Now the follower waits about 3 s for its snapshot and keeps 138 MiB free or more. With the other follower dead, writes pause for 1 to 2 s.

**Tests.** `TestAFollowerReturnsToATightDisk` and `TestTheQuorumNeedsStripesOnOneTightDisk` run under a checked load, and each failed without the fix.
Each then passed 11 times in a row, four clusters at once on four cores.
The first passed without it while its Compact came before the follower's return, since the leader then dropped its log in time. So did an unstriped form of the second, which was left out.

**What is left.** A follower that the quorum can spare does not make the leader compact early. If the shard's usual history never fits on its disk, it stays behind until space is freed.

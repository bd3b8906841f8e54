# A follower that had leapt filled its disk for good

**Found by** an independent tester. A follower was away, and the other died as it returned, so it leapt. It then fetched 152 MiB of log for 2 MiB of keys, reached its disk's reserve, and never came back. The shard stayed down.

**Cause.** Only a readable replica saved snapshots, and one with a gap is not readable. The saver for a full disk waited for the commit index, which lies past the gap.

**Fix.** On a tight disk, a replica with a gap replaces what it has fetched by a snapshot. It asks for no more of the gap meanwhile, and tells its leader of its disk, as a healthy one does.

**Two tries were not enough.**

| Try | Runs of the tester's case that passed | Why |
|---|---|---|
| Save in a gap, and write the entries after it again, since they lie in every segment. Pause by the last measurement of the disk | 1 of 3 | The disk filled between two measurements, and then had no room for that write |
| Pause by the log's size, and let that write borrow from the reserve | 0 of 5 | The disk began so near its floor that it counted as full, and we did not pause on a disk that waiting could not help |
| **Always allow as much log as makes a snapshot due, and pause beyond that unless snapshots fail** | 5 of 5 | |

The tester's reading that a replica with a gap never mends lost files had the same cause, in `replayed`.

**What was left.** The entries after the gap were written again in one write, so over 64 MiB of them could not be moved. See [the next fix](writes-during-a-gap-fill-the-disk.md).

**Tests.** `TestAFollowerFillsAGapThatIsLargerThanItsDisk` failed without the fix. `TestALogWithAGapIsFreedOnAFullDisk` covers the log's part.

**Cost.** Only on a tight disk: that case now saves 13 to 15 snapshots as it catches up.

# A follower that awaited a snapshot stopped its shard

**Found by** an independent tester.

**How it showed.** A follower returned to a disk with no room for the log that it had missed, and waited for a snapshot. The other follower died just after a write of 1.2 MB.
The first leapt, but acknowledged nothing, and every call got `no leader` for the 70 s that the tester waited. Its disk was 11% full.

**Cause.** While it waited, it dropped every append whose entries were all committed, also those after its gap. A leap ends a little before the commit index, and if the entries between filled a message, they never arrived.
The leader then could not commit the compaction that would have shrunk its snapshot. A follower that fell behind again after its leap was stuck in the same way, with no large write.

**Fix.** The leader's answer about the backlog says whether it has a quorum without the asker. If not, a follower with a gap takes all that comes after the gap, and goes on waiting only for the gap itself.
See [the whole rule](../a-way-back-for-every-follower.md), and why it is not enough to let those entries pass always.

**Test.** `TestAFollowerThatAwaitsASnapshotCatchesUpAfterItsGapOnceItIsNeeded` timed out without the fix.

**Cost.** The follower asks four times a second, which can add 0.25 s to a failover. A leader of an older build does not say that it needs one, and the follower then goes by its having committed nothing for 2 s.

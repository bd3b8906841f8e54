# Stripes that fill gaps on one tight disk drop out

**Fixed** [by another way](a-follower-fills-its-disk-with-history.md), after the one below had failed. Nothing was lost. 22ef8551 has it too.

**Found by** an independent tester, as a hole in [an earlier fix](writes-during-a-gap-fill-the-disk.md). A machine with two stripes missed 160 MiB of writes, and returned with 70 MiB free as another died. A client put 200 kB every 20 ms.
In 4 of 4 runs the stripes ran out of space. The shard had no leader until the third machine was started, 44 to 56 s later. It held with no stripes, with no large writer, and with 130 MiB free.

**Cause,** from logs and reading. `refresh` lets each stripe fetch up to `gapWorthShrinking + spareLogBytes`, whatever its share of the disk.
Each then holds a snapshot of 20 MB, mostly history, and too little log for `shrinkDue`. It cannot fetch the compaction, and `awaitSmallerSnapshot` needs a leader, which needs this replica.

**Tried, and dropped.** What a stripe may fetch, and the log at which it shrinks, were scaled to a quarter of its share of the free space. In one run of each build on the real programs, both stripes ran out of space.
With the change no write succeeded for 30 s, though the snapshots were only about 4 MB. Without it they happened to come back. So fetching is not the only cause.

**Test.** `TestStripesFetchNoMoreOfTheirGapsThanTheirDiskTakes` covers the excess in fetching, and `TestTheQuorumNeedsStripesOnOneTightDisk` the whole case.

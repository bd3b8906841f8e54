# Behind a late feed, one large value left a quiet watcher behind

**Found by** an independent check of the relay, and shown on real processes by a test of floods: after one value of 600 KB, a quiet watcher got 0 of 90 later changes.
A review by reading added that one compacted cursor stalls a group. [Two fixes had failed](../a-late-feed.md), each on `TestQuietWatchersOutlastAFloodThatTheFeedCannotFollow`.

**Causes.** There were three, and the first hid the others.

1. The mark of a busy range lasted as long as the feed was late.
2. A group of quiet ranges was read from its earliest cursor. If that was compacted, or its revision too large, nobody was served.
3. A replica answers a compacted read with its *latest* compaction, though it keeps 3 s of history from before that. A catch-up round ended every watcher before that revision.
   So a quiet watcher that was 100 ms behind was ended because it shared a read with the flood's.

**Fix.** Marked ranges get a read of their own, at most twice a second, which judges them again. Each waits a quarter of the time that it has been marked.
A group that meets too large a revision is halved. After a compacted read, a binary search with tiny reads finds the first cursor that can still be served, for both kinds of read.

**Was the test or the design wrong?** Both. The quiet watchers that the first try lost fit causes 2 and 3, so there the test was right. But it also wants the flood's watcher compacted, and its shard slowed only the feed.
One extra page kept that watcher inside the 3 s, and catch-up reads of unlimited speed then took it to the present. The test's catch-up reads now have a link too, and its assertions are unchanged.

| Tried | Result |
|---|---|
| Judge by the feed's own pages | Not built. They are late, and in a flood of 60,000 small watches nearly all look quiet in any one page |
| A second hearing, with or without the growing wait | The flood's watcher was compacted 0 times in the old test |
| The same, with catch-up reads at 64 KiB/s, and groups that skip to the compaction | Quiet watchers were compacted in some runs. That showed cause 3 |
| With the search | 60 of 60 runs pass |

**Tests.** `TestQuietWatcherKeepsPassingALateFeed`, `TestACompactedCursorHoldsUpNoOtherBehindALateFeed`, `TestACatchUpReadEndsOnlyTheWatchersWhoseHistoryIsGone`.

**Cost.** Behind a late feed, up to two more pages a second, for which the quiet ranges' next read waits. A compacted round takes up to 12 more round trips.

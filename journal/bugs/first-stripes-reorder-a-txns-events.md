# A shard's first stripes reorder the events of an earlier Txn

**Open. Found by** an independent tester. A watch that resumes from before the switch gets all of a Txn's events in one revision, but not in the Txn's order. One key's events keep theirs.

**Cause.** A mirror does not keep an event's place in its revision, and the router merges the stripes' events by key.

**Options, none built.**

| Option | Against |
|---|---|
| Keep the place in each such version | It changes mirrors' steps, snapshots and the feed, for history that lasts minutes |
| Have the switch wait until a compaction has passed the last such Txn | A change would then take the shard's `history`, and never end beside a client that goes on sending them |

**Test.** `TestFirstStripesKeepTheOrderOfAnEarlierTxnsEvents`, marked as a known bug.

# A shard's first stripes reorder the events of an earlier Txn

**Found by** an independent tester. A watch that resumes from before the switch gets all of a Txn's events in one revision, but not in the Txn's order. One key's events keep theirs.

**Cause.** A mirror does not keep an event's place in its revision, and the router merges the stripes' events by key.

**Rejected,** without being built.

| Option | Against |
|---|---|
| Keep the place in each such version | It changes mirrors' steps, snapshots and the feed, for history that lasts minutes |
| Have the switch wait until a compaction has passed the last such Txn | A change would then take the shard's `history`, and never end beside a client that goes on sending them |

**Fix** (`internal/router/stripes/earlierorder.go`). The order was never lost: the group that ran the Txn becomes the ordering group, and keeps its own history until that is compacted.
For a revision with several events, the router reads that revision there, as a mirror would, and sorts by it. An empty answer shows that the revision came after the switch, and the router asks about no later one. No format changes.

**Test.** `TestFirstStripesKeepTheOrderOfAnEarlierTxnsEvents`, with puts and deletes, and two changes of stripes. It fails without the fix.

**Cost.** A router reads such history twice, and needs a replica of the ordering group for it. It was not measured. A revision of over 16 MiB still goes in the order of its keys.

# After an import, a watcher that was up to date is told that it was compacted

**Found by** an independent test of clients. The manual said that such a watcher goes on. It gets an explicit error and lists again, so it misses nothing.

**Causes.** A shard can open later than one past its etcd's last revision, in two ways.

1. It has keys of two etcds, and opens past the higher revision. An override always does that to its shard: the shard also owns the prefix without its slash, which is the main etcd's.
   With the main etcd at 61 and that of events at 31, the shard opened at 62.
2. Each batch of a load takes one of the shard's own revisions, and so does each lease. With 40 leased keys, and etcd at 41, the shard opened at 43.

**Why it was first left open.** We looked only for ways to open lower.

1. A shard has one revision. If it opened at 32, a watcher of the bare key that had seen 61 would miss the next 30 revisions with no error, and that key's readers would see revisions go back. That is worse than a list.
2. Loading the leases in one batch would only narrow it, since every repeated run adds batches too. A whole fix needs loads that take no revision, which is a new operation in the log, and changes what snapshots and replicas' hashes rest on.

**Fix.** The shard opens as high as before. The import's record in the shard now says where that was, and the last revision of each range's etcd.
A router starts a watch at the opening if it asks for a revision after the last of all its ranges, and the shard has not compacted since. The record is JSON, whose new fields older programs ignore.
A repeated run leaves an open shard's record alone, or a later compaction could pass for the opening.

**Test.** `TestAWatcherThatHasSeenEtcdsLastRevisionGoesOn` fails without it for both causes. It also checks that a watcher that has missed anything is still told so.

**Cost.** Two more reads of each shard in the freeze. It was not measured.

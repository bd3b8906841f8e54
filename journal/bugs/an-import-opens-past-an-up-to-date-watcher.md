# After an import, a watcher that was up to date is told that it was compacted

**Open. Found by** an independent test of clients. The manual said that such a watcher goes on. It gets an explicit error and lists again, so it misses nothing.

**Causes.** A shard can open later than one past its etcd's last revision, in two ways.

1. It has keys of two etcds, and opens past the higher revision. An override always does that to its shard: the shard also owns the prefix without its slash, which is the main etcd's.
   With the main etcd at 61 and that of events at 31, the shard opened at 62.
2. Each batch of a load takes one of the shard's own revisions, and so does each lease. With 40 leased keys, and etcd at 41, the shard opened at 43.

**Why it is not fixed.** No change was built for either.

1. A shard has one revision. If it opened at 32, a watcher of the bare key that had seen 61 would miss the next 30 revisions with no error, and that key's readers would see revisions go back. That is worse than a list.
2. Loading the leases in one batch would only narrow it, since every repeated run adds batches too. A whole fix needs loads that take no revision, which is a new operation in the log, and changes what snapshots and replicas' hashes rest on.

**Test.** `TestAWatcherThatHasSeenEtcdsLastRevisionGoesOn` is marked for both.

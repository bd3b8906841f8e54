# A watch missed the last imported change

**Found by** an independent test of clients. A watcher that resumed from etcd's last revision got neither that change nor an error.

**Cause.** A shard opened compacted at that revision. A watch may start there, and a load has no events.

**Fix.** The command opens it one revision later. A watcher that was up to date starts exactly there.

**Test.** `TestAWatchOfEtcdsLastChangeIsToldThatItIsGone`. `TestThereAndBack` expected the first write at the revision after etcd's last, and now expects the next.

**Cost.** A paged list that began at etcd's last revision must start again.

# `reopen` gave a lock two holders

**Found by** an independent tester, with the real programs.

**How it showed.** A session's lease went to etcd in a snapshot, and took a lock there. After `reopen` its key was gone and another client won, but its keep-alives still succeeded.

**Cause.** `reopen` drops etcd's writes, and only restores and recoveries counted as losses.

**Fix.** In the step with which a closed shard leaps, `reopen` records the serial of its next grant. The shard calls every lease below that unrenewable. It does the same when it opens an unfinished import.
That record goes where cutovers keep theirs, so entries run as before. The router refuses the first keep-alive, and has the home mark the lease.

Our first plan was to mark each lease by the existing step. A closed shard refuses that, and after it opens a keep-alive could come first.

**Cost.** Sessions end after any `reopen` of a closed cluster, also if no etcd was ever started, which the command cannot know. A fence that lapses or is called off costs none.
The first refused keep-alive still renews the lease in its home, so it can end one TTL late.

**Tests.** `TestNoLeaseIsRenewedOrWinsALockAcrossAReopen` and `TestAReopenedShardCallsOnlyItsEarlierLeasesUnrenewable`.

# An old lease won a lock through a new part

**Found by** an independent tester, with the real programs. The split was a lead from reading, and showed when it was tried.

**How it showed.** A held a lock outside the default shard, and B waited. A restore lost both keys. B repeated its call with its old lease and won, within A's TTL. So it did after a recovery of the lock's shard and a split of that.

**Cause.** The call's put, or the split, made a new part of the lease. That had no mark, and the lock read only that part.

**Fix.** A lock [asks the home and every part](../vouching-for-a-lease.md), which also has the cost.

**Tests.** `TestALeaseFromBeforeARestoreWinsNoLockAndLeadsNoElection` and `TestALeaseFromBeforeARecoveryWinsNoLockAfterASplit` with real processes, and `TestNoShardVouchesForALeaseAcrossARecovery` for six kinds of loss.

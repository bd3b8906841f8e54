# An election named a waiter after a recovery

**Found by** reading the manual, which admitted it. **Fixed** for the Election service, and **open** for clientv3's own election.

**How it showed.** [A recovered stripe's last writes can get later revisions](a-recovered-stripe-redates-writes.md), so a waiter's key can come first. Campaign refused that waiter, but Leader and Observe named it.
The change of order is shown on real states, in `redated_test.go`. On the real programs we showed only the other half, that both calls name a candidate whose lease is from before a restore.

**Cause.** Neither looked at the first key's lease.

**Fix.** In a shard that may have lost writes, both [ask for the lease](../vouching-for-a-lease.md), and refuse with FailedPrecondition. If it ends between the two reads, they read the line again.
We thought of having Observe wait in silence, but it promises to skip no leader, and this one may be the true one.

**Cost.** A true leader is not named either, until its lease expires. It cannot renew that anyway.

**Open.** clientv3's election sends plain ranges and compares revisions itself. The store cannot tell those from other reads, and no disk has the old order. To end the old leases at once would free locks whose holders were promised a TTL.
The two tests in `redated_test.go` demanded the wrong order, and now mark it as this bug.

**Test.** `TestALeaseFromBeforeARestoreWinsNoLockAndLeadsNoElection`.

# An import ended a lease that etcd had just renewed

**Found by** an independent tester.

**How it showed.** A follower of a three-member etcd paused for 4 s just after the fence, and the operator then stopped the members 4 s apart, the leader first.
A rival took a lock 6 s after etcd had confirmed its holder's keep-alive for 10 s. The import exited 0.

**Cause.** The import gave a lease its whole TTL and a minute only if it had time left, and took a negative time for final.
But a fenced etcd cannot revoke, and its next leader gives every lease its whole TTL again.

**Fix.** Every lease that a fenced etcd still lists, and that a client may renew, gets the whole time. No other command goes by the sign of a TTL.

**Test.** `TestALeaseThatRanOutBehindTheFenceOutlastsItsRenewals`. With the real programs, 17 of 28 renewed leases ended early before the fix, and none of 91 in three runs after it.

**Cost.** A lease that runs out during the freeze, and whose holder is gone, lasts its TTL and a minute more, as its neighbours do.

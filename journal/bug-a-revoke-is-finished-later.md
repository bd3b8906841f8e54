# A Revoke that timed out deletes keys in other shards later

**Found by** our own review of the manual, and shown by an independent recorded check. **Open.** For a holder that is cut from the lender we see no fix within the other promises.

**How it shows.** The pod shard is paused. A Revoke on the unified port times out. The shard wakes, a linearizable read finds the pod, and a moment later it is deleted.

**Cause.** The revoke commits in the default shard's log, and each holder deletes its keys afterwards.

**Why a read of the key cannot settle it.** Take a holder that is cut from the lender. In one run the lender has committed the revoke, and in another it
has not. The holder has seen the same in both, unless it was told to prepare before the lender committed.
- If it was not, it must answer a read alike in both. Showing the key is this bug in the first run. Hiding it deletes a key of a live lease in the second. Waiting makes
  every leased key of a shard's port depend on the default shard, which the manual rules out, and which would let that shard's outage stop the others.
- If it was, it must hold reads of those keys until it hears the decision, for as long as the cut lasts. That is the same dependence, for fewer keys. And no lease could be
  revoked while any of its holders was down, so a dead event shard would keep locks held.

The brief promises nothing across shards. Within the lease's own shard the time-out is settled: TimeToLive shows whether the revoke was applied.

A second reader found that this argument holds, and that the bug is wider than it. With no fault, 43 of 57 canceled Revokes deleted a pod after a read had found it, because that read
settles only the pod shard's writes. With everything in reach a fix is possible, and is left to try: the Revoke could first pass through each holder's rule for late writes.

**Not built.** Refusing the revoke when a holder is known to be down. It only narrows the window, at the second cost above.

**Test.** `TestATimedOutRevokeIsSettledByItsLease`. Its last assertion is marked as a known bug.

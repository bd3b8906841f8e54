# A Revoke that timed out deletes keys in other shards later

**Found by** our own review of the manual, and shown by an independent recorded check. **Fixed while the holder reaches the lender.** For one that is cut from it we see no fix within the other promises.

**How it shows.** The pod shard is paused. A Revoke on the unified port times out. The shard wakes, a linearizable read finds the pod, and a moment later it is deleted.

**Cause.** The revoke commits in the default shard's log, and each holder deletes its keys afterwards.

**Why a read of the key cannot settle it in a cut.** Take a holder that is cut from the lender. In one run the lender has committed the revoke, and in another it
has not. The holder has seen the same in both, unless it was told to prepare before the lender committed.
- If it was not, it must answer a read alike in both. Showing the key is this bug in the first run. Hiding it deletes a key of a live lease in the second. Waiting makes
  every leased key of a shard's port depend on the default shard, which the manual rules out, and which would let that shard's outage stop the others.
- If it was, it must hold reads of those keys until it hears the decision, for as long as the cut lasts. That is the same dependence, for fewer keys. And no lease could be
  revoked while any of its holders was down, so a dead event shard would keep locks held.

The brief promises nothing across shards. Within the lease's own shard the time-out is settled: TimeToLive shows whether the revoke was applied.

A second reader found that this argument holds, and that the bug is wider than it. With no fault, 43 of 57 canceled Revokes deleted a pod after a read had found it, because that read
settles only the pod shard's writes.

**Fix.** Before a linearizable read, the leader of a shard that holds copies makes a linearizable read of each lender, and ends the copies that it lists. That read settles the Revoke by the lender's
own rule for late writes. Reads share rounds. A lender that takes too long [is left out](bug-a-slow-lender-fails-reads.md). A stripe gets this through the read of its ordering group that it makes anyway.

| Option | Verdict |
|---|---|
| The Revoke first tells each holder to expect it, and only then do reads ask the lender | Costs nothing without Revokes. But it misses a holder that the router does not serve or reach, and a copy made meanwhile. Not built |
| Ask only if the answer has a key on a copy | Misses counts, later pages, and a revision that is read for a list or a watch. Not built |
| Refuse the Revoke when a holder is known to be down | Only narrows the window, at the second cost above. Not built |
| **Always ask.** Kept | Leaves only the case of the argument above |

**Cost.** A linearizable read of a shard with copies also takes one of the lender. When the lender fails, such reads stall once, for up to 0.5 s.
Writes, serializable reads and shards with no copies pay nothing.
In three runs of 1,000 gets by one client, on a machine that was busy with other work, the median was 1.24 to 1.44 ms in a shard with a copy, and 0.68 to 0.81 ms in one without.

**Tests.** `TestAReadOfItsKeySettlesACanceledRevoke`: without the fix 105 of 120 canceled Revokes deleted a key that a read had found, 51 of them on stripes. `TestATimedOutRevokeIsSettledByItsLeaseOrItsKey` pauses the holder.
`TestAHolderAnswersReadsWhileItsLenderIsDown` bounds the cost. `TestAHolderThatIsCutFromItsLenderMissesARevoke` shows what is open.

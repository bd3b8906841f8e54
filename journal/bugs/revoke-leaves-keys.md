# A Revoke on the default shard's port succeeded while the lease's keys remained

**Found by** an independent recorded check of clients' calls.

**How it showed.** A linearizable read found the pod key after 99 or 100 of 100 Revokes.

**Cause.** A Revoke waited for the copies only on a port that reaches other shards. The default shard's port does not, but its leases are the unified port's.

**Fix.** It waits on any port whose shard can lend. A router that does not serve the holder cannot end the copy, so it reads the lender's record until the holder's
leader has ended the copy and had it forgotten.

**Not chosen.** Refusing a lease that has copies. That would break a call which worked.

**Cost.** One more read for each Revoke on that port, and about one sweep (50 ms) if the lease has copies out of the router's reach.

**Test.** `TestALeaseWithCopiesHasEndedInEveryAnswerOrInNone`.

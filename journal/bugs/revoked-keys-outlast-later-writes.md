# A revoked lease's keys exist at a later write's revision

**Open,** also in 22ef8551. **Found by** an independent tester's model checker.

**How it shows.** A stripe has no quorum, a Revoke succeeds, and a put in another stripe follows. A list at that put's revision has the lease's keys in the first stripe. Reads of the present never do.

**Cause.** A stripe that is away gets no revision, since every watch of a range would wait for it. So its keys go at a new revision when it returns.

| Option, not built | What it breaks |
|---|---|
| Refuse the Revoke | The manual says that TTL leases go on while a stripe is down, and `TestADeadStripeStopsNoRevoke` checks that. Locks would last until their TTL |
| Delete the keys at the Revoke's revision | The manual says that most watches go on. They would stop at the first Revoke, or miss its deletions |

**Test.** `TestNoRevisionAfterARevokeHasItsKeyInAStripeThatWasAway` is expected to fail.

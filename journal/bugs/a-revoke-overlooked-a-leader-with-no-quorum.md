# A Revoke overlooked a stripe's leader that had lost its quorum

**Fixed.** **Found by** a review of changed tests, which logged the retries of `TestAStripesLastReplicaDeletesKeysAtTheRevokesRevision`. It is a gap in [an earlier fix](revoked-keys-outlast-later-writes.md).

**How it showed.** Both followers of a stripe were killed, and a Revoke came 2 s later. On the unified port, the stripe's key existed at a later put's revision in 5 first tries of 10. The test passed on its second try, which it allows for a starved replica.

**Cause.** A router asked whether a stripe's survivor keeps up only if it knew of no leader there. A leader that no longer committed, and had not yet stepped down, counted as no replica at all.
We first guessed that the router had not yet connected to the stripe. Logging its view showed the leader.

**Fix.** Such a leader is asked like any other survivor.

**Test.** `TestARevokeIsAtOnceInEachStripeThatHasAReplicaThatKeepsUp` fails without the fix. The first test then needed no retry in 12 runs.

**Cost.** A Revoke can take its extra second in that state too.

Routers no longer probe for survivors: [a lease ends at one revision in every stripe](../one-revision-for-a-leases-end.md).

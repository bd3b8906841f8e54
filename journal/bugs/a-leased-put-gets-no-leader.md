# A put with a lease gets `no leader` from healthy shards

**Found by** an independent tester, with deadlines of some tens of milliseconds.

**Cause.** Any step before the put that timed out was reported as `no leader`, the nearest code for "not applied".

**Fix.** It is `too many requests`, unless the step's shard has no leader. The same goes for the steps before a grant, keep-alive or Revoke. It costs nothing.

**Test.** `TestALeasedPutsShortDeadlineIsNotTakenForAnOutage`.

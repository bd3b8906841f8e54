# Two Revokes of one lease both succeeded

**Found by** an independent recorded check of the core.

**How it showed.** 98 to 100 of 100 leases with a key outside the default shard, each revoked at two routers at once.

**Cause.** While copies remained, `lease not found` was turned into success, to be kind to a client's retry. A retry cannot be told from a second client.

**Fix.** The call still waits for the keys to go, and then gives the lender's answer. A retry of a Revoke that was applied gets `lease not found`, as from etcd.

**Cost.** None.

**Test.** `TestALeaseWithCopiesHasEndedInEveryAnswerOrInNone`.

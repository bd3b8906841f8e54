# A dead router's seal refused puts on the holder's own port

**Found by** an independent test of the seals that a restricted client's Revoke sets.

**How it showed.** After three kills of a router in such Revokes, puts of 17 of 1,252 keys got `too many requests` on their shard's port, and still did 10 to 20 s later.

**Cause.** A copy's seal is lifted at its lender first, and that port knew no lender.

**Fix.** The router asks the shard's lenders which has the copy on record, and lifts the seal as the unified port does. To a lender that it does not serve it connects only for that, and hangs up after 5 s.
Having the holder's leader lift old seals was considered: it needs a list of them, and a clock. It was [added later](seals-broke-other-things.md).

**Cost.** Such a put takes two more reads, and fails with `no leader` while the lender is down.

**Test.** `TestAWriteLiftsTheSealOfARevokeWhoseRouterDied`, which had expected the refusal.

# A killed export barred every later run

**Found by** an independent test of [the guard against late revokes](late-writes-of-an-export.md).

**How it showed.** A second export began as the first one's leases expired in etcd, and was killed. In 3 of 3 tries every later run refused, for a live lease with a random ID.

**Cause.** The grant found the old lease, and the keep-alive after it did not. The export then revoked the lease that was gone, and so noted a revoke that could land late.

**Fix.** It grants again with no revoke. Only a lease with another TTL is still revoked first.

**Test.** `TestAnExportRevokesNoLeaseThatLapsesAsItBegins`.

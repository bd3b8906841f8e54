# An export revived leases that had ended

**Found by** an independent test of clients: 483 of 938 leases that were revoked during five exports confirmed keep-alives in etcd afterwards.

**Cause.** The export granted every lease that it met, and revoked none. An import kept the time that a cutover had given a lease before it was called off.

**Fix.** Behind the fence, an export revokes each lease of the target that no shard has. It does so after counting the keys, since a shard may still hold keys of a lease that has just ended in another.
An import leaves such a lease no time, so it expires as its shard opens.

**Tests.** `TestAnExportBringsLeasesAsTheyAreAtTheCutover`, `TestAnImportRevivesNoLease`.

**Cost.** The freeze has one revoke for each lease that ended during the copy.

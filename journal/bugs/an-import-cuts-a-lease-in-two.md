# An import cut an override's lease into one for each shard

**Found by** an independent test of clients. One etcd held two overrides, which went to two shards, and a lease had a key under each.
The unified port said that the lease had expired. A Revoke on either shard's port succeeded and left the other key.

**Cause.** Each shard that took keys of an override got its leases as its own.

**Fix.** That holds only if the override's etcd goes to one shard. Otherwise the default shard times its leases and lends them, as it does the main etcd's. The manual names the port for each case.

**Rejected.** Refusing such a lease would refuse Kubernetes' Events if some namespaces have a shard of their own, since Events share leases.

**Test.** `TestAnOverridesLeaseStaysOneLeaseInTwoShards`.

**Cost.** Those leases expire only while the default shard is up. A shard into which an earlier release has copied such a lease cannot borrow it, so [the import is refused](an-old-import-ends-with-a-code.md).
If the run gets to its cutover all the same, that shard's own lease is given its time as before, so that its keys do not end early. No test covers that.

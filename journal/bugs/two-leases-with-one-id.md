# A move merged two leases that had one ID

**Found by** an independent test of clients. Two shards each had a lease 1, of 5 s and of an hour. After an export etcd had one lease of 5 s, and deleted both keys.

**Cause.** `lease already exists` was taken for the export's own earlier grant.

**Fix.** An export refuses an ID that two shards would bring into one etcd, before the fence and again behind it. An import gives an override's lease to each shard that has part of its prefix, so two
that were both loaded, with one TTL, count as one. A lease that an earlier run granted with another TTL is replaced before its keys are compared.
An import refuses an ID that two etcds have, which also catches one etcd named by two lists of endpoints. It calls off if a key names a lease that etcd lacks, since that key would have gone as its shard opened.

**Tried.** Refusing in an import only where the two etcds meet in a shard. They nearly always do, since the key that is a prefix without its slash stays with the main etcd.

**Tests.** `TestAnExportRefusesTwoLeasesWithOneID`, `TestAnImportRefusesTwoLeasesWithOneID`, `TestAnExportBringsLeasesAsTheyAreAtTheCutover`, `TestAKeyWhoseLeaseEtcdLacksStopsTheImport`.

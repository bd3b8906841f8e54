# An export made etcds that an import refused

**Found by** an independent test of clients. After an export with an override for Events, an import of the two etcds said that both had a lease with one ID.

**Cause.** A lease of the unified port is timed by the default shard. The export took it for keyless unless that shard had its keys, and so granted it in the main etcd too.

**Fix.** A lease's keys count for the shard that times it. And the cutover revokes a lease in each etcd that does not need it, as the main one does not if the lease got its first key during the copy.

**Test.** `TestWhatAnExportWithAnOverrideMakesCanBeImported`.

**Left.** A lease that has keys in two etcds is in both, and an import refuses those. Letting the import pass a pair of which one has no keys was rejected: two clients may have chosen one ID.

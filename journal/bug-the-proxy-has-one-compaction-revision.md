# Behind `grpc-proxy`, a current revision is called compacted

**Found by** an independent test of clients. **Open.**

**How it shows.** A client compacts through a proxy that stands before the unified port. Its serializable read of another shard, at that shard's current revision, then gets the compaction error.

**Cause.** The proxy's cache remembers the revision of each Compact that succeeds, and itself refuses serializable reads below it. It takes the store for one order of revisions, and each shard has its own.

**Why the store cannot mend it.** The read never reaches a router. A router could only fail the Compact, which it cannot tell from one that came directly, or give all shards one order of revisions,
which would tie the leases to the events. A proxy before a shard's own port is right.

**Test.** `TestACompactBehindTheProxySparesAnotherShardsRevision`, as a known bug.

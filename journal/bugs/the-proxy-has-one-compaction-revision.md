# Behind `grpc-proxy`, a current revision is called compacted

**Found by** an independent test of clients. **Open.**

**How it shows.** A client compacts through a proxy that stands before the unified port. Its serializable read of another shard, at that shard's current revision, then gets the compaction error.

**Cause.** The proxy's cache remembers the revision of each Compact that succeeds, and itself refuses serializable reads below it. It takes the store for one order of revisions, and each shard has its own.

**Why the store cannot mend it.** Let the pod shard have issued revision r after the default shard issued R, with r < R. A Compact at R must succeed, and must keep r, which is later.
Once the proxy has seen that success, it refuses a serializable read at r and sends nothing to a router. So no answer of ours can change the outcome, and one of those three facts has to go.

| What would go | Why not |
|---|---|
| The Compact's success | The proxy's request is the same as a direct one, so kube-apiserver's compactions would fail too |
| r is kept | Compacting every shard up to the number R, and moving its revision there, makes the proxy's answer true. It also takes the current history from any quieter shard at each Compact, so its watchers would all relist |
| r < R | One order of revisions ties the leases to the events. Founding the other shards far above the default one helps no cluster that exists, and an import or a restore sets those numbers anew |

A proxy before a shard's own port is right. So is a linearizable read, which the proxy always passes on.

**Test.** `TestACompactBehindTheProxySparesAnotherShardsRevision`, as a known bug.

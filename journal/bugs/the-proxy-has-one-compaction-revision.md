# Behind `grpc-proxy`, a current revision is called compacted

**Found by** an independent test of clients.

**How it shows.** A client compacts through a proxy that stands before the unified port. Its serializable read of another shard, at that shard's current revision, then gets the compaction error.

**Cause.** The proxy's cache remembers the revision of each Compact that succeeds, and itself refuses serializable reads below it. It takes the store for one order of revisions, and each shard has its own.

**Why it was first left open.** Let the pod shard have issued revision r after the default shard issued R, with r < R. A Compact at R must succeed, and must keep r, which is later.
Once the proxy has seen that success, it refuses a serializable read at r and sends nothing to a router. So no answer of ours can change the outcome, and one of those three facts has to go.

| What would go | Why not |
|---|---|
| The Compact's success | The proxy's request is the same as a direct one, so kube-apiserver's compactions would fail too |
| r is kept | Compacting every shard up to the number R, and moving its revision there, makes the proxy's answer true. It also takes the current history from any quieter shard at each Compact, so its watchers would all relist |
| r < R | One order of revisions ties the leases to the events. Founding the other shards far above the default one helps no cluster that exists, and an import or a restore sets those numbers anew |

A proxy before a shard's own port is right. So is a linearizable read, which the proxy always passes on.

## The fix

The table's first row was wrong: the proxy can be told from a direct client. It keeps a watch on `__lostleader`, with [its own headers](a-silent-watch-behind-the-proxy.md).
A port with several shards marks that watch's connection, and refuses its Compacts with an error that says why (`internal/router/proxy.go`). The shards still compact by age and size.

The watch goes to only one of the proxy's routers. So the router ends it, and the proxy's next try goes to the next router.

| Tried | Result |
|---|---|
| Go by the headers alone | Not built. Any Go program that uses gRPC itself, or replaces clientv3's interceptor, would lose Compact |
| Refuse the watch | The proxy asked again on the same stream: 125 times at one router, and never at the other |
| **End the watch's stream** | It reaches every router |

**Test.** `TestACompactBehindTheProxySparesAnotherShardsRevision`, with two routers, which fails without it. `TestAProxyCompactsAPortOfOneShard` is its control.

**Cost.** A Compact through such a proxy worked for a client that made no such read, and now fails. A kube-apiserver there logs that every five minutes, by its code.
The proxy opens ten streams a second. Speed was not measured.

**Left.** A Compact can reach a router before the watch does: on a new connection, for about 0.1 s for each of the proxy's routers.

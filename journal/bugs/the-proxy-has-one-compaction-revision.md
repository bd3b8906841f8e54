# Behind `grpc-proxy`, a current revision is called compacted

**Found by** an independent test of clients. Closed [by a refusal](#refusing-by-the-headers), after the first attempts below.

**How it shows.** A client compacts through a proxy that stands before the unified port. Its serializable read of another shard, at that shard's current revision, then gets the compaction error.

**Cause.** The proxy's cache remembers the revision of each Compact that succeeds, and itself refuses serializable reads below it. It takes the store for one order of revisions, and each shard has its own.

**Why the store cannot mend it.** Let the pod shard have issued revision r after the default shard issued R, with r < R. A Compact at R must succeed, and must keep r, which is later.
Once the proxy has seen that success, it refuses a serializable read at r and sends nothing to a router. So no answer of ours can change the outcome, and one of those three facts has to go.

| What would go | Why not |
|---|---|
| The Compact's success | A kube-apiserver behind the proxy could not compact. See below |
| r is kept | Compacting every shard up to the number R, and moving its revision there, makes the proxy's answer true. It also takes the current history from any quieter shard at each Compact, so its watchers would all relist |
| r < R | One order of revisions ties the leases to the events. Founding the other shards far above the default one helps no cluster that exists, and an import or a restore sets those numbers anew |

A proxy before a shard's own port is right. So is a linearizable read, which the proxy always passes on.

## Refusing the proxy's Compact, tried and undone

We had thought that a proxy cannot be told from a direct client. It can: it keeps a watch on `__lostleader`, with [its own headers](a-silent-watch-behind-the-proxy.md).
So we had a port with several shards mark that watch's connection, and refuse its Compacts. The watch goes to only one of the proxy's routers, and all of them had to know.

| Tried | Result |
|---|---|
| Go by the headers alone | Not built. Any Go program that uses gRPC itself, or replaces clientv3's interceptor, would lose Compact |
| Refuse the watch | The proxy asked again on the same stream: 125 times at one router, and never at the other |
| End the watch's stream | It reached every router, and the false error was gone. The proxy opened ten streams a second, and a Compact could still pass in a connection's first 0.1 s |

An independent review undid it. The manual promises that the proxy works on any port. The refusal broke every Compact there, to spare only serializable reads that name a revision.

The reviewer read the proxy of etcd 3.7.4 for another way. It records the revision of the request, and nothing of the response, whenever the call has no error. It hands the same error, or none, to its caller.
So no answer is a success to the caller and a failure to the cache. Moving the other shards' revisions past R, without compacting them, would spare later reads, but not one at r.

## Refusing by the headers

We went back to the first row of that table. One of the three facts has to go, and a refusal that says what to do is better than an untrue answer.
A port that serves several shards now refuses a Compact from grpc-go that lacks clientv3's header `client-api-version`. Each call carries that evidence itself, so there is no race and nothing to remember.

That is the unified port of a cluster with several shards, and also a shard's port that still serves what was split off it. The refusal comes before anything is compacted.

**Cost.** On such a port, a Go program that uses gRPC by itself cannot compact, nor can a kube-apiserver behind the proxy. Every shard still compacts by age.
A proxy that passed a Compact on before the upgrade keeps that revision until it is restarted.

**Tests.** `TestACompactBehindTheProxySparesAnotherShardsRevision` runs the real proxy. Before, its read was told "compacted". It also compacts directly, and through a proxy for one shard's port.
`TestControlPlane/UnifiedPort` has kube-apiserver compact on the unified port, and `TestEtcdctl` has etcdctl do so.
`TestAWatchBehindTheProxyIsNotJoinedToACompactedOne` compacts through the proxy, so it now has one shard.

# Behind `grpc-proxy`, a denial or a split silenced watches for good

**Found by** an independent test of clients, in two ways. Each gave neither events nor an error.

| How it showed | Cause |
|---|---|
| A rule denied part of a watched range for some seconds. Its watcher, and every later one of that range, heard nothing | [The first fix](a-silent-watch-behind-the-proxy.md) covered only `InvalidArgument`. The proxy dropped the refusal, kept its dead watch, and joined new clients to it |
| One client was paused through a split. The five that listed again never heard of a change | The proxy keeps a compacted watch until its last client has left, takes the notice's header revision for its position, and joins to it all that start later. We sent 0 there, as etcd does |

The second needs no split: any compaction does, and etcd behind its proxy should have it too. A split or restore sets it off for all watchers at once.

**Fix.** Every refusal of a watch with the proxy's options ends as a compaction. Every such notice has a header revision that no shard reaches, so the proxy takes the dead watch for too far ahead.
The shard's current revision would not do: a client that lists again starts after it.

**Tests.** `TestADenialEndsAWatchBehindTheProxy` and `TestAWatchBehindTheProxyIsNotJoinedToACompactedOne`.

**A new bug.** An independent test of the fix found that kube-apiserver asks for the same two options, so its denied watch was told of a compaction too. It requires a leader, and the proxy never passes that on, so
such a stream now gets the true refusal. The test is `TestAnApiserversWatchIsToldWhyItIsRefused`.

**Cost.** We cannot tell the proxy from another direct client that asks for `prev_kv` and `progress_notify`. Such a client learns of a denial only when it lists again. clientv3's `Err` hides the reason, which is still sent.

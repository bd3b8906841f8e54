# On Kubernetes 1.30, a quiet resource's watches are not served

**Found by** an independent tester, in [the fix for a late apiserver](one-late-apiserver-silences-served-watches.md). It was never released.

**How it showed.** With kube-apiserver 1.30.3, etcd's defaults and no fault, 0 of 25 watches of EndpointSlices were served, and the feed counted as broken.

**Cause.** The fix assumed that a consistent read brings a quiet cache to the store's version. Before 1.31 that read passes the cache by. The cache then moves only with etcd's notice of progress, every 10 minutes, so each round missed its goal.

**Fix** (`served/proof.go`). A version to which no apiserver's cache has come is not held against a feed. After a whole round that has missed, the feed asks each apiserver for its cache's version. An apiserver that does not answer counts against it.
Since 1.31 the read that gave the goal has brought a cache there, so a miss stays a miss.

| Option | Verdict |
|---|---|
| Require 1.31, or frequent notices | A weaker promise |
| Aim at the own apiserver's cache | Before 1.31 a late cache would pass beside a current one |
| Aim at the newest of all caches | Quiet caches stay at the versions at which they began, so each restart of one would end the watches |

**Test.** `TestBeforeKubernetes131AQuietFeedIsCurrentAndALateOneMoves`, which failed before. The tester's case now serves 25 of 25.

**Cost.** One read of a cache after a missed round, or one at each apiserver for a quiet resource before 1.31.

**Left.** Before 1.31, a cache that is late shows only while another comes to the store's version, by an event or a notice. If all are late, they pass for quiet.
A cache that began in an empty store still passes for none, so a whole round there is taken for current.

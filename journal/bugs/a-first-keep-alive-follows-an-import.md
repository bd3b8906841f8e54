# A lease ended early if etcd's first keep-alive came after an import

**Found by** an independent test of clients, as a lead. Two seconds after a cutover, the fenced etcd confirmed 600 s for a lease that had 597 s in the cluster.

**Cause.** Leases got time for keep-alives only if etcd's metrics had counted one by the freeze. That says nothing of a client that has yet to send its first.

**Fix** (`import_leases.go`). Every lease gets its whole TTL and a minute. The metrics can now spare only a lease that has had one of Kubernetes' objects, since kube-apiserver renews none.
Those are spared since its Events would otherwise stay up to an hour longer, and then all end at once.

**Cost.** Other leases that nobody renews end later, by up to their TTL and a minute. So do kube-apiserver's if a repeated command finishes the cutover, since that run reads no keys.

**Limit.** A client that writes values like kube-apiserver's under `etcd_prefix` is taken for it.

**Test.** `TestALeaseOutlastsAFirstKeepAliveThatFollowsTheImport`, which fails on a build of 1b3e25a. The leases in `TestLeasesKeepTheirTimeAndSpanShards` now each have such an object, but for the one with no keys. It must have its TTL and a minute, less the time since the cutover began, and no more.

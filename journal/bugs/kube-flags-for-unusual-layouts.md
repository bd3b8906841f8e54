# `kube-flags` printed flags that broke an apiserver

**Found by** an independent test of clients, in two layouts.

| Layout | Cause | Fix |
|---|---|---|
| A shard for `services/specs/` | An override of Services also takes their allocations, under `ranges/`, which that port refuses | Services get no override, and use the unified port |
| A shard whose prefix encloses `etcd_prefix` | All other keys were sent to the default shard's port | They go to the shard that holds the prefix |

**Tests.** Two rows of `kubeflags.TestFor`, and `TestKubeFlagsFitUnusualLayouts` under kube-apiserver 1.34.3.

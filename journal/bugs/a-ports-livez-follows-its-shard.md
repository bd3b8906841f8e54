# `/livez` on a client port failed when no restart would help

**Found by** an independent test of sick machines. With all replicas of a shard paused, a sound router's port said 503.

**Cause.** It was a serializable read, as in etcd, where the process that answers is also the one that holds the data.

**Fix.** It answers for the router alone. `/readyz` still makes that read.

**Test.** `TestAPortIsLiveWithoutItsReplicas`.

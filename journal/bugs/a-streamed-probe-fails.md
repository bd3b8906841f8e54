# A RangeStream of the health key failed with the event shard

**Found by** an independent test of health checks.

**How it showed.** With the event shard paused, a Range of `/registry/health` on its port was answered, and a RangeStream got `no leader`: 3 of 3 times. kube-apiserver's probes use Range.

**Cause.** Only Range asked whether the router answers that key itself.

**Fix.** Both calls now take the answer from `answerProbe`.

**Test.** `TestEventShardDown` streams the key from each router. It failed before.

# `kubectl delete pod` was refused on a full shard

**Found by** an independent test through a real kube-apiserver.

**How it showed.** About half of 200 deletes got HTTP 500, in four runs of four.

**Cause.** Kubernetes begins a delete by adding a timestamp. A key's own room was an eighth of its packed size, which for a pod that packs well is a few dozen bytes.

**Fix.** The room is also measured in plain bytes, as for [an unchanged value](a-full-shard-refuses-an-unchanged-value.md). None of 200 deletes was then refused (one run).

**Not chosen.** Giving every key 128 bytes. A shard of tiny keys could then double.

**Test.** The row `a deletion timestamp` of `TestAnUpdateThatPacksWorsePassesAFullShard`.

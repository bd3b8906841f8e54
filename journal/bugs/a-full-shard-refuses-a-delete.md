# `kubectl delete pod` was refused on a full shard

**Found by** an independent test through a real kube-apiserver.

**How it showed.** About half of 200 deletes got HTTP 500, in four runs of four.

**Cause.** Kubernetes begins a delete by adding a timestamp. A key's own room was an eighth of its packed size, which for a pod that packs well is a few dozen bytes.

**Fix.** The room is also measured in plain bytes, as for [an unchanged value](a-full-shard-refuses-an-unchanged-value.md). None of 200 deletes was then refused (one run).

**Not chosen.** Giving every key 128 bytes. A shard of tiny keys could then double.

**Test.** The row `a deletion timestamp` of `TestAnUpdateThatPacksWorsePassesAFullShard`.

**It came back once,** in the drill's `costly-pods` on busy cores, with a budget near 1 MiB. The budget saw only what had run, and routers' credit is larger than that, so creates in flight could take the shard
past the quarter beyond which no key may grow. A leader now counts new keys from when it admits them. `TestABurstOfCreatesLeavesRoomToBeginADelete` makes that happen at will.
A plain put is known to be of a new key only once the budget is tight, since it is not looked up before. Kubernetes' creates say so themselves.

# A split left the old or the new shard full

**Found by** an independent test of splits.

**How it showed.** `split` exited 0, and creates then failed for space. In one case the new shard had 146 MiB and a budget of 85. In the other the old shard kept 115 MiB, and its budget fell to 113.

**Cause.** The review of budgets passed over the old shard, and never looked at the new one.

**Fix.** The old shard is reviewed like any other, with all that it holds, since its budget falls before any key has left. The new one is measured when it has the copy, before the fence.
Puts are refused from the budget's reserve on, so that is the limit for both, and for `apply`.
By then the new shard is in the cluster file, so its budget can be raised.

**Test.** `TestASplitLeavesNoShardFull`, which also raises the budget and finishes.

**Cost.** To relieve a shard that is nearly full, its budget must first be set in the file.

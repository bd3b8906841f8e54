# An import dropped a resource whose override the apiserver ignores

**Found by** an independent tester.

**How it showed.** kube-apiserver takes some items of `--etcd-servers-overrides` in silence, such as one for CRDs, and keeps those keys in the main etcd. Given that very flag, the import copied the prefix from the other etcd, which had nothing, and exited 0.

**Cause.** It took every key of the main etcd under an overridden prefix for a leftover from before the override. An `--override` that was too wide lost keys in the same way.

**Fix.** Such a key counts as a leftover only if the other etcd has keys of the same resource. Otherwise the import refuses, and names it.
A table of what the apiserver honours would differ by its version. Refusing every leftover would have stopped imports that work today, which two tests have.

An independent tester of that fix found two more ways. A key could be written after the check, so it is now repeated behind the fence (`TestAnImportChecksItsOverridesAgainBehindTheFence`).
And two items with one resource's name were taken for one, so the second etcd was never read. Those are refused.

**Test.** `TestAnImportLeavesNoResourceInTheMainEtcd`, which failed without it.

**Cost.** A few reads of one key. Leftovers of a resource that is now empty must be deleted first.

# kube-apiserver panics after a restore

**Found by** [a new operator's trial](../a-new-operator.md), with an apiserver that ran on through a restore. It is still open.

**Cause.** Its compactor swaps `compact_rev_key` by version, and on failure indexes the key with no check. A backup from before its first round lacks the key.

**A fix that failed.** Before a swap of just that shape, the router created the key if it was missing. An independent tester showed that this gave wrong answers with no fault at all.
After an acknowledged delete, a swap of version 1 succeeded. A swap that failed left a value which no client had written. That is worse than the panic, so the fix was undone.

| Other option | Why not |
|---|---|
| Write the key at the restore | The restored shard would hold a key that the backup lacks, also for users with no Kubernetes |
| Create it only on a restored shard | The same wrong answers, in fewer clusters |
| Answer with an error in place of the empty read | The compactor would keep its old version, and fail for ever |

The true answer to that Txn is an empty read, and that is what makes the apiserver panic. The manual's steps stop the apiservers for a restore.

**Tests.** `TestASwapOfAMissingCompactionKeyFailsAndWritesNothing` fails with the undone fix. `TestACompactorThatRunsOnThroughARestore` marks the open bug with the compactor's Txn, and runs no real apiserver.

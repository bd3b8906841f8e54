# kube-apiserver panicked after a restore

**Found by** [a new operator's trial](../a-new-operator.md), with an apiserver that ran on through a restore.

**Cause.** Its compactor swaps `compact_rev_key` by version, and on failure indexes the key with no check. A backup from before its first round lacks the key.

**Fix** (`internal/router/compactor.go`). Before a swap of just that shape, the router creates the key if it is missing, with the value that another apiserver's first round would write. The compactor then carries on as it does beside any other.

Writing the key at a restore was rejected: it would add a key for users with no Kubernetes. An error in place of the empty read was too, since the compactor would keep its old version and fail for ever.

**Test.** `TestACompactorFindsItsKeyInAShardThatHasLostIt` sends the compactor's Txn, and fails without it. No real apiserver was run through a restore.

**Cost.** One more write in each round, so every five minutes. It was not measured.

# An import that was killed as a striped shard opened could not be finished

**Found by** an independent test of clients. Every rerun failed with `it is fenced, or no longer loading`.

**Cause.** The ordering group had opened and the stripes had not. The shard counted as loading, so the rerun sent it leases. With no other shard open, it would also have lifted etcd's fence.

**Fix.** Such a shard says that it is opening. The rerun counts it as opened, leaves its leases alone, and sends the last step again.

**Test.** `TestAnImportIsFinishedAfterOnlyAnOrderingGroupHasOpened`.

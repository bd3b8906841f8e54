# A client that was redirected to an export's etcd remembered numbers

**Found by** a reading of [the fix for the order of keys](bug-an-export-loses-the-order-of-keys.md), whose file has the first attempts.

## A waiter got a lock that was held

**How it showed.** A `Lock` and a `Campaign` that stalled between their Txn and their first Get, and were redirected meanwhile, both succeeded beside the holder.

**Cause.** They ask for keys that are older than their own key's revision in the cluster. etcd has none.

**Fix** (`export_waiters.go`). The export keeps the names of the keys of clientv3's mutex, election and read-write lock. If one lock has two, and they are not all readers', it refuses:
before the fence, and again in the freeze, when nobody can join. A lone key's owner is right to go ahead.

Nothing tells a candidate from a service that registers under its lease's ID. A waiter has a watch, but the stalled one has none yet. So the operator can name such a prefix in `--will-restart`.

**Cost.** Stand-bys must be stopped for the cutover, or their prefix named. A lock with one of a longer name counts as waiting, whichever came first.

**Limits.** A lock that names its keys in another way is not noticed. A run that finishes an interrupted cutover only names the waiters, since some shards are closed for good.

**Tests.** `TestAnExportDoesNotCutOverPastAWaiter`, `TestWhichLocksMayHaveAWaiter`.

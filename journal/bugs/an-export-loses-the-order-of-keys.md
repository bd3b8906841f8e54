# An export lost the order of keys

**Found by** a reading of [the fix for locks](an-export-gives-a-lock-two-holders.md), which knew their keys by name. clientv3's queue, read-write lock and double barrier name theirs otherwise, and go by mod revisions too.

**How it showed.** A queue's jobs came out of etcd in the order of their names.

**Cause.** The copy writes 128 keys to a revision, in no order.

**Fix** (`export_order.go`). After each round of the copy, the creations and last changes that it brought are made again in the shard's order, one revision of etcd for each of the shard's.
Ties stay ties, as far as they fit a Txn. A rerun leaves alone what is in order already. The rule for locks' names is gone.

etcd runs requests that arrive together in any order, so order seems to cost a sync for each revision. But a Txn can choose. One Txn takes the first of 16 turns that has not been taken, and is sent 16 times at once.

| Turns at once | Export of 10,000 keys of 100 B, each of its own revision |
|---|---|
| 1 | 14.2 s, 20.2 s |
| 16 | 5.9 s, 7.1 s |
| 32 | 8.6 s, 7.2 s |

These ran on three cores of a busy machine, with an etcd of one member.

**Kubernetes' objects are left out,** since 6,000 renewals a second would outrun that, and nothing sorts them by revision. They are known by the etcd prefix and their first bytes.
The prefix alone would not do: it can be `/`, and a lock can be under it.

**Cost.** Other keys are held in memory and written twice. With 32 writers of such keys, the rounds never fell below 0.5 s, and the command gave up without a fence.
After ten rounds an export now accepts one of up to 5 s, so its freeze can be that long. Busier stores have [a file of their own](a-busy-store-never-exports.md).

**Tests.** `TestAnExportKeepsTheOrderOfRevisions` makes random changes before, between and during runs. `TestAQueueComesOutOfAnExportInOrder`.

## Numbers that a client remembers

These were the first attempts. The fixes are in [a file of their own](a-redirected-client-remembers-numbers.md).

- A `Lock` that is redirected to etcd between two of its calls asks for keys older than its old revision, finds none, and takes a lock that is held.
  Every revision in etcd is above every old one, and must be, or resource versions would go back. Only equal revisions would serve both. etcd's API gives a key revision n only as its nth write, and a restored shard's revisions are far too high to count up to.
  **Tried:** deleting in etcd, in the freeze, every key of a lock but its first. The `Lock`, which looks for its own key last, then failed as it should. `Campaign` does not look, and still won.
  And of three services that had registered as `/services/a/` and their lease's ID, two were deleted: nothing tells such a key from a waiter's. That is worse than the bug, so it was taken out.
  Refusing a cutover while a lock has waiters would be safe, but would refuse those services too, and any election with a stand-by.
- Versions start again, so a swap by a version that was read before the cutover can match a later value. Version n takes n revisions, and nothing bounds n.
  64 writers took 1.7 s to put one key 20,000 times in an etcd of one member. At that rate a key that has changed once a second for a year takes 45 minutes, and etcd would have to repeat every write of the shard, where now it takes each key's last.
  kube-apiserver goes by version only for `compact_rev_key`, which stays behind in every move.

Neither is a proof. An export that wrote etcd's database file could keep every number. It would depend on etcd's private format, and the freeze would last for a whole restore. That was not tried.

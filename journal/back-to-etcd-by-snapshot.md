# Keys that are not Kubernetes' go back to etcd through a snapshot

**Problem.** etcd's API cannot set a key's revisions or version. The live export imitated their order and the versions, and still [a lock could get two holders](bugs/a-redirected-client-remembers-numbers.md):
a waiter remembers a number, and finds no older key in etcd. That file has the proof that no export through the API can be right for such a client, or see it.

**Decision.** `export --to --cut-over` refuses at the first key that is not an object of Kubernetes, in the copy or in the freeze. `export --snapshot` writes etcd's own file, with every key's true numbers.
Deleted: the ordering, its pacing, the raising of versions, the search for waiters, `--will-restart`, the compaction between runs, and the regrant of a lease whose ID came back with another TTL. That last case is now refused, and the next run mends it.

The refusal made a lax test costly. An object was known by its first bytes, but a custom resource's fields are stored in the order of their names, so one with a field `allow` begins otherwise. That had only cost time, and would now have refused the export. Such JSON is parsed.

## The snapshot

The command fences writes, reads every key into memory, sorts them by revision, writes the file under a hidden name, closes the cluster, and then renames the file. So no file exists while the cluster can serve.
Each shard has its own revisions, and etcd has one counter. That needs no translation: keys that share a revision get different sub-revisions, as in a Txn, and the file says that etcd was compacted a billion past the highest shard.

| Option | Why not |
|---|---|
| etcd's server packages, for the format | The store's program must link no etcd server. With bbolt alone the writer has 125 lines, and the program went from 49.3 to 49.8 MB with this and the import's change |
| Copy while the cluster serves, as `--to` does | It saves only the read. The file, its restore and etcd's start are inside the outage in any case |
| Put keys into bbolt as they are read, to save memory | They come in the order of names, and the bucket is in that of revisions, so each commit would write most pages again. Not measured. etcd is made for 8 GB, and the replicas hold as much |
| Keep the freeze's limit of 20 s | A large cluster would have no way back. The command puts the fence's lapse off every 5.5 s, so it still lapses if the command dies |
| Close the cluster first, and then write | A full disk or a kill would leave no store in service |
| A snapshot without `--cut-over`, for rehearsal | An etcd that is made from it would lack later writes, and look sound. Rehearse on a restored backup |
| Write the file again if the cluster is closed | Two etcds would issue the same revisions. `keyspace reopen` comes first, which jumps past them |
| Give each lease its remaining time in the file | By reading, an etcd that keeps no checkpoints never clears that field, and would renew by it for good |

**A wrong guess.** The first file had only the compaction's revision in its `meta` bucket. All etcds served it, but 3.6 logged `missing confstate information` every 4 s, since it knows a file of 3.5 by that key. It is now there, empty.

**Checked by hand.**

- 200,000 keys of 1,000 bytes made a file of 275 MB, with 2.7 s of CPU. It took 16 s on three cores and a disk that other tests kept busy, so that is no figure for the manual.
- `etcdutl` and etcd 3.5.21, 3.6.4 and 3.7.4 each restored it, and served the same digest of keys, values, revisions, versions and leases. Three members of 3.6.4 also passed their initial check for corruption, with a needless `--bump-revision`.
- With a sleep of 35 s built into the freeze, a put at 30 s was still refused, and the export ended. No test covers that.
- `TestCutoverAndRollback` passed with a snapshot in place of its `--to`. The longest time without a renewal was 4.1 s, with 5,688 keys.

**Tests.** `TestWaitersThatAreRedirectedToARestoredSnapshotGetTheLockInTurn` stalls three of clientv3's waiters between their first two calls, and wakes them in a real etcd. `TestAnExportDoesNotCutOverPastAWaiterWithNoLease` was the bug's marker.
The others are in `conformance/migrate/snapshot_test.go`.

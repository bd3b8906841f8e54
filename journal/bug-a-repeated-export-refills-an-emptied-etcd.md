# A repeated export refilled an etcd that its clients had emptied

**Found by** an independent test of clients. After a cutover, clients deleted their last key in etcd, and the command ran again. It copied the stale keys back, revoked the leases granted since, and exited 0.

**Cause.** A run took a cutover for finished only if etcd held a key. With no key and no mark, the etcd passed for a new one.

**Fix.** The marks are written before any shard closes, and deleted after all have. So once all shards are closed, or one has recorded a cutover, a run copies only if every etcd has its mark.
If all shards are closed and recorded these etcds, it deletes the marks that are left and says that nothing was copied. Otherwise it refuses, and names `reopen`.

**Test.** `TestARepeatedExportLeavesAnEtcdThatItsClientsHaveEmptied`, which also exports again after `reopen`.

**Cost.** An etcd that is made anew with the same cluster ID and a higher revision looks like an emptied one. The run exits 0, copies nothing, and says to run `reopen`.

**Left.** A cutover that recorded nothing, as an earlier release's, and has closed only some shards is still finished into an empty etcd with no mark.
Refusing that too failed the two tests of [lapses in a rerun](bug-a-rerun-superseded-by-a-lapse.md), which start from that state. A live etcd is met so only if a `reopen` or a recovery has opened some shards since.
`TestAnExportLeavesAnEmptiedEtcdWhoseCutoverWasNotRecorded` shows it, and is marked as expected to fail.

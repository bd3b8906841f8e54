# A repeated export refilled an etcd that its clients had emptied

**Found by** an independent test of clients. After a cutover, clients deleted their last key in etcd, and the command ran again. It copied the stale keys back, revoked the leases granted since, and exited 0.

**Cause.** A run took a cutover for finished only if etcd held a key. With no key and no mark, the etcd passed for a new one.

**Fix.** The marks are written before any shard closes, and deleted after all have. So once all shards are closed, or one has recorded a cutover, a run copies only if every etcd has its mark.
If all shards are closed and recorded these etcds, it deletes the marks that are left and says that nothing was copied. Otherwise it refuses, and names `reopen`.

**Test.** `TestARepeatedExportLeavesAnEtcdThatItsClientsHaveEmptied`, which also exports again after `reopen`.

**Cost.** An etcd that is made anew with the same cluster ID and a higher revision looks like an emptied one. The run exits 0, copies nothing, and says to run `reopen`.

**A second way.** An earlier release's cutover recorded nothing. If a recovery or an interrupted `reopen` had since opened some shards, an empty etcd with no mark was still filled.
A run now refuses an etcd with no mark as soon as any shard is closed. No unfinished export is refused by that, since every release writes its marks before it fences.
`TestAnExportLeavesAnEmptiedEtcdWhoseCutoverWasNotRecorded` shows it, and exports again after `reopen`.

**A wrong guess.** That refusal was first given up, because the two tests of [lapses in a rerun](a-rerun-superseded-by-a-lapse.md) failed with it. They closed a shard by hand beside an etcd with no mark, which no killed run leaves.
They now begin with an export of the empty cluster, which leaves the mark. Their fences, times and checks are the same.

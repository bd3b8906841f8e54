# Without a quorum, lost files were never replaced

**Found by** an independent test of the fixes for disks.

**How it showed.** With both peers down, a replica lost its segments. It said that it was saving its state, saved nothing, and had no keys after a restart.

**Causes.** The applier looked for a snapshot's order only after an entry. A snapshot at the index of the last was skipped, even if that file was the lost one.
And entries that were not committed kept a lost segment in use.

**Fix.** Whoever waits to save a snapshot wakes the applier. A snapshot is saved again if its file or the last segment is lost. The entries after it are written again from the cache.
The first two alone were tried, and the independent check's case still failed: its replica had entries that no snapshot could cover.

**Test.** `TestAReplicaWithoutAQuorumReplacesItsLostFiles`.

**Cost.** None measured. If the entries after the snapshot are more than the cache holds, they must commit within three tries, or the replica [counts as having lost data](lost-files-were-not-always-replaced.md).

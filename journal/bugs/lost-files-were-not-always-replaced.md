# Lost files were not replaced on a full disk, behind a lean snapshot, or after a restart

**Found by** an independent test of disks. Each case was then reproduced in a test, which also found the last two.

| How it showed | Cause | Fix |
|---|---|---|
| Every disk was full and the logs were deleted. The shard never came back | After three failed snapshots a replica dropped its state, the last copy. One that waited for room dropped it at once | A replica that closes with lost files first writes a new log from its state, and keeps trying |
| A replica acknowledged writes into deleted files for over 10 s | The loop that looks at the files was waiting for a lean snapshot's compaction, or pausing after a failed snapshot | The wait looks at the files and ends. The pause no longer stops the loop |
| A replica that had restarted with no quorum saved nothing | It saved only a state that was proven current | It saves any state that it has replayed. The log's standing, proven or not, stays as it was |
| The entries after that state were lost | After a start they were only in the deleted segment | A start reads the entries that are not known to be committed into the cache |
| Replicas that were stopped within a second of the deletion had no data | They had not looked yet | The first fix covers every way of closing |

**The new log** has a snapshot of the state, the entries after it, and the old term, vote and seal. Its one segment is numbered past the witness, so a copy of the old log is known to be old.
If some entries are gone, it keeps the state and is marked as having lost data, so it counts for no quorum until it has caught up. A read error that may pass gives nothing up.
While it cannot be written, the replica is out of Raft. After 10 s it lets go of the state only if [the others hold all the data](an-unreadable-file-and-a-power-cut.md).

Writing the cached entries again used to end the seal. Now that an unproven replica does that too, it would have voted by its witness with no keeper told, so the seal stays.

**Considered, not built.** Closing at once, and always writing a new log, would have left one mechanism in place of two. But the state is dropped and loaded again after that,
and a second deletion in between would take the last copy. So a replica that can save its state while it serves still does.

**Tests.** `TestReplicasOnFullDisksKeepTheirStateUntilTheyCanSaveIt`, `TestLostFilesAreReplacedWhileALeanSnapshotWaits`, `TestAReplicaWithoutAQuorumReplacesItsLostFiles` and
`TestReplicasThatStopJustAfterLosingTheirFilesSaveTheirState` failed before. `TestASalvagedLogClaimsOnlyWhatItHolds` and the others in its file check the new log.

**Cost.** One listing of the directory when a replica closes, and ten a second while a lean snapshot waits. Until it has saved a snapshot or failed three times, a replica still acknowledges
writes, which it holds in memory. A replica that is killed, or cannot finish within the 3 s of a stop, has lost its disk.

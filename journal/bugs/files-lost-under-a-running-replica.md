# A replica ran on with files that had gone

**Found by** an independent test of disks: the lost directory by running it, the damaged snapshot by reading.

**How it showed.** A follower's directory was removed. It stayed a healthy voter on unlinked files, took the failed `statfs` for a full disk, and so stopped every put.
And a leader that found its snapshot damaged, as it rebuilt a peer, gave up its sound state and log, so that two of three had lost data.

**Cause.** Nothing looked at the files while they were open, and all damage was met by rebuilding from peers.

**Fix.** Each second the replica checks that its files are there. If one is not, or its snapshot proves unfit to send, it makes the directory again, saves a whole snapshot and drops the log before it.
Only if that fails three times does it close its log, and [keep the state until it can be saved](lost-files-were-not-always-replaced.md).

The first proposal was to fail the log at once. But a cleaner of `*.log` files runs on every machine, and the state in memory is then the last copy.

**Tests.** `TestReplicasThatLoseTheirFilesWhileRunningSaveTheirState`, on all three replicas at once, and `TestALeaderWhoseSnapshotIsDamagedKeepsItsDataWhileItRebuildsAPeer`.

**Cost.** One listing of the directory a second. Until the snapshot is saved, the replica counts as one whose disk is lost.

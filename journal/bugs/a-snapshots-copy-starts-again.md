# The copy of a snapshot started again when its connection broke

**Found by** a review of the journal's notes on [healing](../healing.md). No run had met it.

**How it showed.** An emptied replica stood behind a link that broke each connection after three quarters of the snapshot. It never got its keys.

**Cause.** A copy lived only as long as its connection. The receiver removed what it had.

**Fix.** Both ends now keep their file open for 15 s while the sender dials again. It names the transfer, and the receiver says how many bytes it has. The file's chained checksums would catch a wrong seam.
A later transfer ends the wait, so two halves of snapshots do not share a tight disk.

**Rejected.** Keeping the part on disk, by the snapshot's index, would also outlast restarts. But a busy leader has saved a newer snapshot by Raft's next attempt, and another replica's file has other bytes.
So a copy still starts again if either process restarts, or the link is down for longer.

**Test.** `TestACopyOfASnapshotOutlivesItsConnection` was an expected failure. As an assertion it failed without the fix. `TestSnapshotsPassBothWaysBetweenThisBuildAndTheLastRelease` covers an upgrade.

**Cost.** One round trip for each connection. Chunks are 32 KiB and were 256, since a break loses a part of one; the effect on speed was not measured. A sender holds its snapshot's file for 15 s after its peer has died. A connection with 22ef8551 does not resume.

# A start deleted files that could be the last copy

**Found by** an independent test of disks: the first case by running it, the others by reading.

**How it showed.** A replica whose `*.log` files had gone deleted its snapshots. So did a start after a crash in the midst of setting files aside, with the segments too.
A second setting aside deleted the first `*.old`. Another cluster's files beside the log were deleted unread.

**Cause.** A start deleted whatever its manifest did not name, and setting aside was a step of its own that could be skipped.

**Fix.** One pass at the end of each opening deals with every file that the log does not name. It deletes a file only if its header is ours, the log has lost nothing,
and the file is not a snapshot from past the log's end. It sets the others aside, under a name that is free. Before anything is changed, a header of another identity or version is an error.

**Tests.** `internal/replica/wal/aside_test.go`, which interrupts a start at each step.

**Cost.** `*.old` files add up until an operator deletes them. A crash between receiving a snapshot and taking it leaves one.

**Left as it is.** After a reboot with an empty disk, an old copy that is put back is unproven, but not marked as lost, so an operator can vouch for it. Marking it would also mark
the true disk that was only mounted late, and on every machine at once.

# `status` called healthy shards down during a drain, and `backup` failed

**Found by** an independent test of the operator's tools, with the file that an interrupted `drain` had rewritten.

**Cause.** A command saves its final placement with the generation of each step. [`status` heeded only a later generation](status-with-an-old-file.md), and `backup` none. So both missed each leader that had yet to move.

**Fix.** Supervisors already tell a hash of their places. If none of the newest has the caller's, one is asked for its file. That file counts if a replica answers where only it has one.
`status` then describes the shard by it, and says that moves are left. `backup` copies by it and records it, unless no command has written the caller's file.

| Other way | Why not |
|---|---|
| Save each step's placement | A repeated `apply` would have lost the moves that it was asked for |
| Always fetch the files | Each `status` would have up to 16 supervisors encode theirs and measure their data |

**Test.** `TestStatusAndBackupTakeTheFileOfAnUnfinishedMove`.

**Cost.** With such a file, `status` takes two more round trips. With `--config`, `backup` waits up to 2 s more for a hung supervisor.

A backup also failed [if replicas moved while it ran](a-backup-misses-a-moved-leader.md).

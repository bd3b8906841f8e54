# A restore let in a removed machine that had joined after the backup

**Found by** an independent test of the operator's tools. A machine was added after the backup, and later replaced. After a restore with the current file, its certificate wrote keys again.

**Cause.** A restore shut out the backup's list, and the machines that the backup's file had and the current one lacked. Neither the backup nor the file had ever heard of this one.

**Fix.** With TLS, a command writes the names under `removed` in the operator's file, and a restore adds them. Nothing else reads the setting.
[Such a list was once rejected](a-removed-machine-stays-a-peer.md), since an earlier build refuses it and an edit could lose it. So it is only a copy, which each change writes again.
No machine is sent it, and it is not written while a supervisor of an earlier release answers.

**Test.** `TestAMachineThatCameAndWentAfterABackupStaysOut`.

**Cost.** An earlier release refuses the operator's file until the setting is deleted.

**A second way.** `cluster.yaml` in a machine's directory lacked the list, since an earlier build may read that file, so a restore with it still let the machine in.
It now has the names in a comment, which earlier builds pass over and a restore reads. A machine also learns names without a new file, so the comment is written again whenever `removed-machines` is.
Reading `removed-machines` beside the given file was dropped on paper: operators copy the one file.
The tests are `TestAMachineThatCameAndWentStaysOutOfARestoreWithAMachinesFile` and `TestAMachinesFileNamesThoseThatItHasHeardToHaveLeft`.

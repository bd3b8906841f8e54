# A second backup spoilt the first

**Found by** an independent test of backups.

**How it showed.** Two backups were started into one directory, and the second was interrupted. The first exited 0 and did not verify, in 10 of 10 tries.

**Cause.** Both wrote files of the same names, and nothing kept them apart.

**Fix.** A backup locks its directory before it looks for a manifest.

**Test.** `TestOneBackupAtATimeInADirectory`.

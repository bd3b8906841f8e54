# A backup believed a wrong cluster file

**Found by** an independent test of the operator's tools.

**How it showed.** In two ways a backup verified, and its restore lacked keys.
With a file from before two moves, `pods.state` was the shard `nodes`, whose replica had taken a freed port. With an edit of prefixes that `apply` had refused, the backup recorded that ownership.

**Cause.** The backup never asked who answered at an address. Only the lineage was compared, and it is 0 in every shard that the first release founded. Files were compared by their shards' names alone.

**Fix.** It asks each source for its ID first, which earlier builds answer too, and goes on to the next if that is wrong. It refuses a file that gives a shard any key
which the running file, or the shard's own state, does not. `verify` also reads the backup's cluster file now, since no restore begins without it.

**Test.** `TestABackupDoesNotBelieveAWrongFile`.

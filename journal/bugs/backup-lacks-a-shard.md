# A backup that verified lacked a whole shard

**Found by** an independent test of backups.

**How it showed.** With `up` killed and a cluster file from before a split, `backup` and `verify` exited 0 with none of the moved keys.

**Cause.** `CheckShards` compared files, and passed if no supervisor answered.

**Fix.** It also asks every shard's leader, before and after the copy. It refuses if a shard owns less than the file says, has a fence around a part of its keys, or has no leader
within 10 s. It reads the shard's state and not the words of `status`, where an alarm hides a fence. A backup still needs no supervisor.

**Test.** `TestABackupWithAnOldFileIsRefusedWithoutSupervisors`, before and after the old shard has given the keys up.

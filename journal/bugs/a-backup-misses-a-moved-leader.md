# `backup` failed when a replica moved and then led

**Found by** an independent test of the operator's tools. It said that a healthy shard had no healthy leader.

**Cause.** A backup chose its cluster file once, and looked for leaders only where that had replicas.

**Fix.** When a shard or the last check fails, the backup asks the machines for their file. If a replica answers where only that file has one, and every shard has the same keys, it repeats the step by that file, up to five times, and records that file.
After a split it fails as before, since the shards that it has saved no longer fit.

**Cost.** It first waits for a leader at the old places, for 10 s, and as long again for each shard that borrows that one's leases.

**Test.** `TestABackupFollowsReplicasThatMoveWhileItRuns`.

# With one stripe of events down, a backup saved nothing

**Found by** trying it. It is fixed.

**Cause.** The command gave up at the first shard that it could not read, and wrote no manifest. So the least valuable shard could keep the most valuable from being saved.

**Fix.** The manifest lists the shards that it lacks, and why. The risk is then a backup that passes for whole, so each way out is loud:

| Step | With a shard missing |
|---|---|
| `backup` and `verify` | Do their work on the rest, name the shard, and exit 1 |
| The alert on old backups | Does not count it |
| `--restore` | Is refused unless `--restore-empty` names just those shards. Leaving the shard out of the cluster file does not get around that |
| `backup` into the same directory | Is refused, since this may be the only copy |

We did not keep the surviving stripes of a shard. A random part of a resource would look like all of it.

A shard that is saved and has no leader by the end also counts as missing, since nobody can then say that no split took keys from it meanwhile. Each shard that is down costs the command 10 s.

**Test.** `TestABackupSavesTheShardsThatAreUpAndNeverPassesForWhole`.

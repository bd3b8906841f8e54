# `recover` took a shard back to the cluster version before `finalize`

**Found by** an independent tester of the operator's tools.

**How it showed.** A machine was down for `finalize`, and later had the default shard's only log. After the recovery that shard ran by the earlier version's rules, so a Revoke stayed partial.

**Cause.** A version is put in force by an entry in each group's log, and the recovery lost that with the rest. Only a shard that began empty asked the others.

**Fix.** If the chosen replica is below the newest version, the command finds the highest in the cluster, and sends it with the order to force the log.

**Not chosen.** To raise the version afterwards would run the recovery itself by the old rules, which [give a revision two values](recover-gives-a-revision-two-values.md).

**Test.** `TestARecoveryFromAReplicaThatMissedFinalizeKeepsTheClusterVersion` failed without the fix.

**Cost.** One more round of asking in that case, of up to a second.

## When every survivor had missed it

**Found by** an independent tester of that fix. Two machines lost every replica's files, and all shards were recovered from the third. The cluster was then at the earlier version.
A shard that began empty also served at the earlier version until the command raised it, and stayed there if the command was killed, or if no other shard knew better.

**Cause.** Only the replicas knew the version. The order to begin empty did not carry it, and a refounded log dropped its format.

**Fix.** The catalog has the version too. `finalize` records it once every group has it, and `--init` from the start. `recover` takes the highest of the catalog's and the replicas'.
The order to begin empty carries it, so the first entry puts it in force.

**Not chosen.** To recover at the build's newest version would close the way back for a cluster that was never finalized.

**Limit.** If the catalog is recovered from before `finalize` too, no copy knows of it. That stays a known issue, which `TestARecoveryKeepsTheClusterVersionThoughTheCatalogMissedFinalizeToo` shows.
A restored cluster's catalog, and that of `keyspace up`, begin with no version, but there every log has it from its founding.

**Tests.** `TestARecoveryKeepsTheClusterVersionThoughEverySurvivorMissedFinalize` and `TestAShardThatBeginsEmptyHasTheClusterVersionAtOnce` failed without the fix.

**Cost.** One revision of the catalog in `finalize`, and one field in it.

## Closed

A recovery now always takes [the newest version](../dropping-version-9.md), which this file had rejected. The limit above is gone, and so is the catalog's field.

# `recover` took a shard back to the cluster version before `finalize`

**Found by** an independent tester of the operator's tools.

**How it showed.** A machine was down for `finalize`, and later had the default shard's only log. After the recovery that shard ran by the earlier version's rules, so a Revoke stayed partial.

**Cause.** A version is put in force by an entry in each group's log, and the recovery lost that with the rest. Only a shard that began empty asked the others.

**Fix.** If the chosen replica is below the newest version, the command finds the highest in the cluster, and sends it with the order to force the log.

**Not chosen.** To raise the version afterwards would run the recovery itself by the old rules, which [give a revision two values](recover-gives-a-revision-two-values.md).

**Left.** If no replica that answers knows of `finalize`, `status` shows the earlier version, and the operator runs it again.

**Test.** `TestARecoveryFromAReplicaThatMissedFinalizeKeepsTheClusterVersion` failed without the fix.

**Cost.** One more round of asking in that case, of up to a second.

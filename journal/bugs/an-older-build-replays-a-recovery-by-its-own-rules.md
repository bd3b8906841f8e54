# An older build replayed a recovery by its own rules

**Found by** an independent test of recoveries.

**How it showed.** A shard was recovered, a lease was renewed after its old deadline, and then 1b3e25a replayed the log. The lease's key was gone, and so was a confirmed write that it had guarded (2 of 2).
Replicas of the two builds also diverged within one shard.

**Cause.** [The entry that renews leases](a-recovery-loses-keep-alives.md) has one more byte, which 1b3e25a ignores. The log's format and the protocol had kept their numbers, because no release had those yet. But that build could be installed.

**Fix.** Logs have format 4 from their first new entry, and the protocol is 8. Snapshots had gained no record since that build, so they keep format 4.

**Cost.** From 1b3e25a too, the upgrade takes `restart --together`, and there is no way back after the first write.

**Test.** `TestOlderBuildsRefuseALogFromItsFirstNewEntry` now covers format 3.

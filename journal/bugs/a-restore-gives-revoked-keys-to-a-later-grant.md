# A restore gave the keys of a revoked lease to a later grant of its ID

**Found by** an independent test of the operator's tools.

**How it showed.** Clients revoked chosen IDs and granted them again while backups ran. After a restore, the revoked keys lived as long as the new lease: in 7 of 7 backups, and in 0 of 7 with random IDs.

**Cause.** A backup takes lenders last. So it can hold a copy of the first grant, and a lender that knows only the second. [The audit](copies-outlive-a-recovery.md) ties such a copy to the lease that lives.

**Open. Tried and undone:** the restore leaves the copy and its keys out, before any replica starts. A lender records a copy from before it is made until it has ended, so one that no later state of any lender has on record has ended.
The restore draws no such conclusion if the holder or a lender was waiting for an audit, if a lender was saved first or recovered during the backup, if the record may be one that an audit put in the copy's place, or if it merges partitions.

An independent test then showed that this dropped the keys of live leases, which is worse: 500 of 500, in a backup begun right after `recover`.
The holder was saved before its audit and the lender after it. The audit had given the keys to a copy with a higher serial, and the restore allowed only for a lower one.
It also dropped [a key that had moved to another lease](a-restore-drops-a-key-that-moved.md): that a copy has ended does not prove that its keys were still on it. No narrower rule on serials mends that.

**Not built: an audit that ends a copy whose serial is lower than the lease's.** By reading, such a copy can have a live lease's keys:

- An ordering group gives a new serial to a lease that it learns from its stripes.
- A second recovery can go back to a history that the first gave up.
- Not every put waits for the audit. One that names an ID from the range of random ones does not, and one that was checked before a recovery may land after it.

A recovery of the keys' shard from a log that lacks the Revoke has the same effect.

**Tests.** `TestARestoreGivesNoKeyOfARevokedLeaseToALaterGrant` and `TestACopyThatARecoveryBringsBackTakesNoKeyOfALaterGrant` are marked. `TestARestoreKeepsALiveLeasesKeyThatWasSavedBeforeAnAudit` guards against the loss.

**Later.** Fixed. [Each shard now times its own part of a lease](../timing-leases-in-parts.md). A part names its grant, so a later grant neither lists nor renews it. Its keys go at their own time, or with the later grant's first put in that shard. Both tests have lost their markers; the second is now `TestAPartThatARecoveryBringsBackTakesNoKeyOfALaterGrant`.

# A restore gave the keys of a revoked lease to a later grant of its ID

**Found by** an independent test of the operator's tools.

**How it showed.** Clients revoked chosen IDs and granted them again while backups ran. After a restore, the revoked keys lived as long as the new lease: in 7 of 7 backups, and in 0 of 7 with random IDs.

**Cause.** A backup takes lenders last. So it can hold a copy of the first grant, and a lender that knows only the second. [The audit](bug-copies-outlive-a-recovery.md) ties such a copy to the lease that lives.

**Fix.** The restore leaves the copy and its keys out, before any replica starts. A lender records a copy from before it is made until it has ended, so one that no later state of any lender has on record has ended.
The restore draws no such conclusion if the holder or a lender was waiting for an audit, if a lender was saved first or recovered during the backup, if the record may be one that an audit put in the copy's place, or if it merges partitions.
Backups that exist already are restored in this way too.

**Not built: an audit that ends a copy whose serial is lower than the lease's.** By reading, such a copy can have a live lease's keys:

- An ordering group gives a new serial to a lease that it learns from its stripes.
- A second recovery can go back to a history that the first gave up.
- Not every put waits for the audit. One that names an ID from the range of random ones does not, and one that was checked before a recovery may land after it.

**What stays.** In the cases above, and after a recovery of the keys' shard from a log that lacks the Revoke, the old keys still end with the later grant.

**Cost.** A restored replica reads its shard's file once more, and its lenders' files if it holds copies. It parses only their leases. If a copy has ended, it loads and writes the state where it would copy it.

**Tests.** `TestARestoreGivesNoKeyOfARevokedLeaseToALaterGrant`, with a plain and a striped shard, and `TestASavedCopyHasEndedOnlyIfNoLenderCanHaveLostItsRecord`.

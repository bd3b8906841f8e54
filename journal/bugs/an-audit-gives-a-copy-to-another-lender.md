# An audit gave a live lease's keys to another shard's lease

**Found by** an independent test of [the audits of leases' copies](copies-outlive-a-recovery.md). The bug is older than that change.

**How it showed.** A shard was split off pods, and both the unified port and pods' port had a lease 7. A recovery of the default shard kept its lease, and lost the record of its copy in the new shard.
The key was then listed under pods' lease, puts on its own lease got `lease already exists`, and pods' Revoke deleted it: 2 of 2.

**Cause.** The audit tied a copy with no record to the nearest lender that had a lease with its ID.

**Fix.** If a shard has several lenders, the audit first asks each for the copies whose serials are those of its leases, and ties those to it. Only the rest go by ID.

**What stays.** A copy whose serial no lender has still goes to the nearest lender with its ID. Its own grant was lost, so those keys end late, with that lease.

**Cost.** One more kind of read, made only when such a shard has copies with no record.

**Test.** `TestAnAuditGivesACopyToNoOtherLenderWithItsID`.

**A second case** was found by reading, and then showed with real processes. A recovery brought back a lease whose copy had ended, so its next copy got a serial of its own. A second recovery lost that record.
No lender knew the serial, the copy went to the nearest, and that one's Revoke deleted the key. Only a lender that waits for the audit can have lost a record, so copies now go by ID to those first.
That costs one more read of each lender, and one more try for each copy whose lease is gone. `TestASecondRecoveryGivesACopyToNoOtherLenderWithItsID` shows it.

**A third case.** The nearest still won if both lenders waited for the audit of that shard, which takes a recovery of each with no audit in between. `TestRecoveriesOfBothLendersGiveACopyToNoOtherWithItsID` shows it.
Such a copy's serial is now the next unused one that differs from its lease's by a multiple of 2^24, so its lender knows it without a record. The grant of a chosen ID skips up to that many serials at random, so another lender's lease fits once in 2^24 times.

It was first thought that a derived serial could not work, since a second revival would derive one that has ended. Only its remainder needs to be derived.
The cost is a new write, `OpLeaseReshare`, since old entries must replay as they ran. Copies that those made still go by ID. `TestALenderKnowsEachSerialThatItGaveACopyOfARevivedLease` checks both.

**Later.** Fixed. [Each shard now times its own part of a lease](../timing-leases-in-parts.md). A part names its home. `TestTheKeysOfALostLeaseJoinNoOtherShardsLeaseWithItsID` shows the case that had stayed.

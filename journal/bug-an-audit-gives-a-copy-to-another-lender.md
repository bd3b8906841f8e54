# An audit gave a live lease's keys to another shard's lease

**Found by** an independent test of [the audits of leases' copies](bug-copies-outlive-a-recovery.md). The bug is older than that change.

**How it showed.** A shard was split off pods, and both the unified port and pods' port had a lease 7. A recovery of the default shard kept its lease, and lost the record of its copy in the new shard.
The key was then listed under pods' lease, puts on its own lease got `lease already exists`, and pods' Revoke deleted it: 2 of 2.

**Cause.** The audit tied a copy with no record to the nearest lender that had a lease with its ID.

**Fix.** If a shard has several lenders, the audit first asks each for the copies whose serials are those of its leases, and ties those to it. Only the rest go by ID.

**What stays.** A copy whose serial no lender has still goes to the nearest lender with its ID. Its own grant was lost, so those keys end late, with that lease.
By reading, so does a copy that got a serial of its own after one recovery, if a second recovery loses that record. That was not run.

**Cost.** One more kind of read, made only when such a shard has copies with no record.

**Test.** `TestAnAuditGivesACopyToNoOtherLenderWithItsID`.

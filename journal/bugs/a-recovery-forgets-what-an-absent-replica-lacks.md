# A recovery forgot what the ordering group kept for a stripe's absent replica

**Found by** an independent test of [the fix that keeps range deletes](stripe-recovery-undoes-a-range-delete.md).

**How it showed.** One replica of a stripe was down through a range delete, and through a recovery of the ordering group from a replica that had the delete but was 2 s behind.
The stripe was then recovered from the replica that had been down. All 9 of its deleted keys came back.

**Cause.** When a stripe had followed more directives than the ordering group's survivor knew, its ledger began empty. One missed report is enough for that.
Every rejoin also dropped the skips that the stripe had followed, so after a second recovery a write could run that a read had settled.

**Fix.** Every rejoin keeps the deletes, changes of leases and skips that the stripe has followed. It adds the deletes that only the stripe's claim has.

Such a list of grants has a gap, and without a grant a held write that had been acknowledged would be refused. So the ledger notes how far the gap may reach, and a survivor from before it is first given all live leases.

**What is left.** A skip, or the end of an ID that was granted again, which both the ordering group's survivor and the stripe's later one have missed. [Witnesses](order-recovery-runs-a-settled-write.md) and [dates of grants](stripe-recovery-undoes-a-range-delete.md) came later, for those.

**Test.** `TestARecoveryKeepsWhatAStripesAbsentReplicaLacks`, of whose 14 cases 6 failed before.

**Cost.** One number for each stripe in the ordering group's snapshot.

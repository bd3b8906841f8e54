# A restore gave a moving key to another lender's lease with its ID

**Found by** an independent review of [the fix for keys that change their lease](a-restore-drops-a-key-that-moved.md). With the same chosen IDs on the unified port and on the port of a split's source, 8 of 8 restores gave keys to the wrong client's leases.

**Cause.** The backup never saw the lease, so it took the lender that had one with that ID for the copy's, and brought nothing back. The audit then tied the copy to that lease.

**Fix.** Before it goes by the ID, the backup looks for a lender that issued the copy's serial while the backup ran, and has no lease with the ID left. The review's script now passes in 8 of 8 restores.

**Limits**, by reading. If the read of that lender failed, or it has granted the ID again, the backup goes by the ID as before. Each lender counts its own serials, so two can fit by chance, and the nearer is taken.

**A bug that this fix caused.** A review kept two lenders' serials in step, and in 10 backups of 10 a unified port's lease went to a split's source, with the guessed TTL. Two surer signs now come before the serial:
any of the backup's reads that saw the lease, and an ID that only the default shard draws. A chance fit is left only for a chosen ID that no read saw. Both cases are in `TestAnEndedLeaseIsTracedToItsLenderAndItsTTL`, and failed first.

**Test.** `TestARestoreGivesAnEndedLeasesKeyToNoOtherLenderWithItsID`.

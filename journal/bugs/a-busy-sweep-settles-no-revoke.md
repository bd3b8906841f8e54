# While leases kept ending, reads settled no Revoke

**Found by** an independent test of [the fix for canceled Revokes](a-revoke-is-finished-later.md).

**How it showed.** The default shard answered in 150 ms, and ten leases with copies ended each second. 64 to 72 of 80 keys were read after a canceled Revoke, and deleted later.

**Cause.** A round lasted until a sweep had no error, and a sweep counted a lender that took 100 ms to forget the copies as one. So the round never ended, and reads took the lender for silent.

**Fix.** A round ends when the listed copies have. It leaves forgetting to the next sweep, unless the list was full. Only the lender's list decides whether it is left out. In the same run 0 of 80 keys were then read.

**Cost.** Until the lender has forgotten a copy, each round ends it again, which is a write of the holder. The median read in that run took 393 ms.

**Tests.** `TestAReadSettlesARevokeWhileLeasesKeepEnding`. `TestAReadOfItsKeySettlesACanceledRevoke` used to stop at its first slow read, and now repeats that round until it has checked all 120.

**Since then** [Revokes seal their copies first](a-revoke-is-finished-later.md), and reads no longer ask the lender. This fix has gone with that question.

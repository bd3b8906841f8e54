# A split brings back revoked leases and their keys

**Found by** an independent tester, whose clients granted, put and revoked during a split. Afterwards some revoked leases had keys in the new shard, and took puts there.

**Cause.** The split read the source's part and then its home. A whole Revoke between the two left no record at home, so the part passed for one that had outlasted its lease, and was copied with all its time.

**Fix.** It reads the part again. A home forgets a part only once that has ended. It costs one read in that rare case.

**Test.** `TestASplitGivesNoPartToALeaseThatIsRevokedBetweenItsReads`.

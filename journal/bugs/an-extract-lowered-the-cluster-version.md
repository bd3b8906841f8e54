# An extract lowered the cluster version

**Found by** an independent tester.

**How it showed.** An extract of a moment after `finalize` restored at version 9, without the fixes that need 10. That lasted until the archive's next full copy, so for up to six hours.

**Cause.** An extract is a full copy with later changes to keys and leases, and the version came from the copy. [The fix for backups](a-restore-lowered-the-cluster-version.md) had left this case.

**Fix.** The leader's mark names the version in force. Each segment stores it, and an extract's manifest passes it to the restore. All three are optional fields, which 22ef8551 ignores.
Beginning a new chain at `finalize` would have been shorter, but leaves a gap in the archive at an upgrade.

**Test.** `TestAnExtractFromAfterFinalizingHasTheNewVersion` failed without it. It also checks that an earlier moment keeps version 9.

**Cost.** 21 bytes in each segment, before compression.

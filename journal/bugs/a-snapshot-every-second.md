# An idle ordering group saved its snapshot every second

**Found by** an independent test of [the fix that keeps range deletes](stripe-recovery-undoes-a-range-delete.md), which had made it easier to reach.

**How it showed.** With a dead replica in each of 9 stripes, and after 300,000 grants and revokes, the group saved 60 snapshots and 2.4 GiB in 20 idle seconds.
With 40 stripes, range deletes with long bounds did the same with no fault, also before that fix.

**Cause.** A snapshot of over twice the disk allowance was taken for one of a state that had since shrunk. The allowance counted only keys and values, and an ordering group has none.
So with about 20 MiB of directives each new snapshot was due again at once.

**Fix.** The allowance also counts what the last snapshot held beyond keys and values. So no snapshot is due until the log grows or the keys shrink.
Counting the directives in the statistics was considered. It would leave the same loop for leases, sessions and a stripe's held entries.

**Test.** `TestAnIdleOrderingGroupSavesNoSnapshots`.

**Cost.** A replica learns that size by saving, so after a start it may save one snapshot that frees nothing. When the directives go, their snapshot stays until the log has half its size.

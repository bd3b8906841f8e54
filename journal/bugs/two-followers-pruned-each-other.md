# Two followers of one bucket pruned each other's chains

**Found by** an independent tester.

**How it showed.** With `--keep 16s`, 5 and 8 of the last 14 seconds could not be extracted, and `verify` passed.

**Cause.** We took a bucket to need no lock, since each chain is sound. But pruning kept one chain's copy, and planning jumped past the chain beside a broken one. Both followers also tick on the second, so their stamps, which link a chain, can be equal.

**Fix.** A bucket has one follower. A newcomer is refused if the archive grows while it watches. Otherwise it leaves a mark, and any follower that sees a later mark than its own exits. For archives that have two chains, planning tries each, and pruning keeps a copy for each.

Rejected: a lease that is written again each second, or a conditional write. A bucket may forbid overwriting, and not every server has conditions.

**Test.** `TestAnArchiveInABucketHasOneFollower`. No test builds an archive with two chains.

**Cost.** A follower of a bucket waits 1 s at its start, and 2.5 s more if the archive was written lately. It lists the top of the archive about every 3 s.

# A lease listed too few keys just after a recovery

**Found by** an independent test of the operator's tools, in 2 recoveries of 10.

**How it showed.** The default shard is recovered from a log that lacks the record of a lease's copy. For a second, TimeToLive on the unified port lists the lease without its keys in the other shard.

**Cause.** The listing asks only the shards that are on record. An audit mends the record after a recovery. A Revoke waited for that audit, and a listing did not. The independent check showed it with stripes, but it takes none: with the holder paused it shows every time.

**Fix.** A TimeToLive with keys reads the lease, waits for the audits, reads the record, and at the end reads the lease again. It starts over if the shard's epoch has changed between those two reads.

**Two fixes that failed.** The first waited for the audits once, before all reads. A review showed that a call which spans the recovery still omitted keys, in 5 runs of 6.
The second moved the wait after the first read, and counted on a comment which said that a recovery changes a lease's serial. It does not, and 3 runs of 4 failed. So the epoch is now added to the serial that a read reports.

**Cost.** One more linearizable read of the lease's shard for each shard that may borrow from it, side by side. With 2,000 callers on three cores, this and the listing of stripes at one revision took the lists in 8 s from 27,498 to 14,787, in one run each. After a recovery the call gets `no leader` until each of those has been up. A TimeToLive without keys is unchanged.

**Tests.** `TestARecoveredLenderRevokesAndGrantsAgainOnlyOnceItKnowsItsCopies`, and `TestAListingThatSpansARecoveryOmitsNoKey`, which failed 5 times of 5 with the first fix.

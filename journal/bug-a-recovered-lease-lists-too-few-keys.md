# A lease listed too few keys just after a recovery

**Found by** an independent test of the operator's tools, in 2 recoveries of 10.

**How it showed.** The default shard is recovered from a log that lacks the record of a lease's copy. For a second, TimeToLive on the unified port lists the lease without its keys in the other shard.

**Cause.** The listing asks only the shards that are on record. An audit mends the record after a recovery. A Revoke waited for that audit, and a listing did not. The tester saw it with stripes, but it takes none: with the holder paused it shows every time.

**Fix.** A client's TimeToLive with keys waits for the audits too.

**Cost.** One more linearizable read of the lease's shard for each shard that may borrow from it, side by side. After a recovery the call gets `no leader` until each of those has been up. A TimeToLive without keys is unchanged.

**Test.** `TestARecoveredLenderRevokesAndGrantsAgainOnlyOnceItKnowsItsCopies`.

# A Revoke says `lease not found` while keys remain

**Found by** an independent tester, and by a review of weakened promises.

**How it showed.** A shard with a lease's key had no quorum for the lease's TTL. A repeated Revoke got `lease not found`. The shard came back with the key, and took puts on the lease.
A Revoke whose client or router went away also left parts that took puts.

**Cause.** The home dropped its list of parts at the lease's deadline, though a shard's clock stands still while it is down. And only the client's own call ended parts.

**Fix.** The home keeps the list until its leader has seen each part ended. A Revoke is [decided once for all shards](../revoking-in-every-shard.md), which has the costs.
We did not have a Revoke of an unknown lease ask every shard, since each would then fail while Events are down.

**Tests.** `TestARevokeIsWholeWhereverItsRouterDies`, `TestAnExpiredLeaseIsNotFoundOnlyOnceItsKeysAreGone` and `TestARevokeThatCannotReachAKeyIsNotApplied`.
The last replaces one that expected a partial Revoke.

# A stalled Revoke held up gets in healthy shards

**Fixed in part.** **Found by** an independent tester.

**How it showed.** Clients revoked leases with keys in the event and lease shards. When the event shard paused, or their router died, gets of unrelated keys in the default and lease shards took about 600 ms. On 22ef8551 they took 63 ms at most.

**Cause.** Every linearizable read waited for every [intent](../revoking-in-every-shard.md) of its shard, so that its revision would settle the Revoke.

**Fix.** A read of keys now waits only for leases that have keys in its shard. The lease is sealed, so it gets none later.
In a critical shard, gets wait only for the first 50 ms after a read has met the intent, where each used to wait that long anew.
That limit also applied to TimeToLive, which could then show a lease that was about to end. Reads of leases now wait in full.

**What is left.** In other classes, reads still wait up to about 3.5 s if the lease has a key there, or if the shard has stripes, whose ordering group knows no keys.
We did not let them go on: a read at their revision would show keys that a canceled Revoke then deletes, with no fault at all. `TestTheRevisionOfAnyReadSettlesACanceledRevoke` forbids that.

**Tests.** `TestAStalledRevokeHoldsRenewalsOnlyOnce`, `TestAGetWaitsForNoRevokeWithoutKeysInItsShard` and `TestNoReadOfLeasesIsHurriedPastARevoke`. `TestAStalledRevokeHoldsNoReadOfOtherKeys` is expected to fail.
In one run each on a busy machine, the tester's slowest get fell from 577 to 70 ms with the pauses, and from 560 to 151 ms with the dead router.

**Cost.** In a critical shard, a get of another key no longer settles a Revoke that has taken over 50 ms since a read met it. Speed was not measured.

**Later,** [the decider stopped waiting at all](a-revision-left-a-revoke-open.md), and the 50 ms went, with their two tests.

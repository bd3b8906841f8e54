# TimeToLive mixed two grants of one ID

**Found by** reading the fixes for [shared](a-shared-lease-lists-some-keys.md) and [striped](a-striped-lease-lists-some-keys.md) leases, and then by a test with real processes.

**How it showed.** One client granted, filled and revoked an ID in a loop, and 32 listed it. An answer had one grant's TTL with the next one's keys, or lacked keys.
That was 134 of 12,360 answers on the unified port, and 682 of 10,134 on a striped shard's.

**Cause.** The router checked only that a lease with the ID lived after the keys were read, or that each stripe had one.

**Fix.** The lease's shard gives its serial before and after, and the answer stands only if they are equal. Otherwise the read is made again.
After four changes in a row the answer is that the lease has ended, as it had between any two grants. One change is not enough for that, since a recovery may renumber a live lease.
This replaces the retry for a missing copy.

**Tried.** `too many requests` after the fourth change. The same load then had no mixed answer in 17,265, but about 1 call in 30 on the stripes failed.

**Cost.** One more linearizable read for a TimeToLive with keys on a striped shard's port. An optional field in that read, which is in no log. A replica that does not know it gives no serial, and the check passes.

**What is left.** The lists are still of different moments, so they can mix writes that overlap the call.

**Test.** `TestTimeToLiveListsTheKeysOfOneGrant`, which failed 4 of 4 times before.

# `status` called a shard down while it committed

**Found by** an independent tester.

**How it showed.** A leader committed with one follower, which had leapt and was fetching its gap. For those 10 s `status` said `DOWN`, and advised `vouch --accept-data-loss`. Writes succeeded all the while.

**Cause.** The role `recovering` covers two things: a replica whose disk is not proven, which has no vote, and one that is proven and has yet to get its state up to date. `status` took both for the first.
By reading, the same held for a proven follower that replays a long log.

**Fix.** A replica's own status says `proven`. Such a one counts toward the majority, and is no reason to advise `vouch`. It still shows as `recovering`, so a restart in turn waits for it as before.

**Test.** `TestAProvenReplicaCountsWhileItFetchesOrLoadsItsData` failed in three of its four cases without the fix.

**Cost.** One more field. A replica of an older build does not send it, and is judged as before.

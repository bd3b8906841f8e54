# A key outlived its lease while both shards committed

**Found by** an independent recorded check of the core.

**How it showed.** The machine of the pod leader was cut from the default shard's machines, and kept its quorum and its routers. A linearizable read found the key 20 s after its lease had ended.

**Cause.** Only the holder's leader asked the lender for ended leases.

**Fix.** Followers ask too, every 150 ms while they hold a copy, and send the ends to their leader like any write. Each step could already be repeated.

**Not chosen.** Having such a leader hand over. It cannot tell its own cut from an outage of the lender, so every such outage would move all other leaders round.

If no replica of the holder reaches the lender, nothing there can know of the end. The manual now says so.

**Cost.** Three replicas poll the lender in place of one, and a copy is sometimes ended twice.

**Test.** `TestALeasedKeyGoesThoughItsLeaderHearsNoHome`.

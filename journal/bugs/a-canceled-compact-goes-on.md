# A canceled Compact went on to other shards

**Found by** a review of [the fix for a far client's Compact](a-far-clients-compact.md), which caused it.

**How it showed.** A Compact on the unified port is canceled. A linearizable read of an old pod revision succeeds, and a moment later that revision is compacted.

**Cause.** The other shards' compactions were tied to no client, so no read barred them. They had been untied because they named an age, which went stale while they waited for the client's ping.

**Fix.** Two steps in each shard. An untied write that changes nothing turns the age into that shard's revision. An ordinary Compact of that revision follows, as the client's own write.
The first step is a write because an idle shard's clock moves only with its log, and a read would see it up to 0.4 s behind.

**Cost.** One more commit in each shard. A Compact that is given up may reach only some shards, which the next one makes up for. It waits up to 3 s for the others, where it was 1 s.

**Tests.** `TestAReadOfAnotherShardSettlesACanceledCompact`, and `TestAFarClientsCompactKeepsLaterHistoryOfOtherShards` as before.

# One range delete took a router to eight times the deleted bytes

**Found by** an independent test of stripes.

**How it showed.** 700 MiB in 9 stripes, a `prev_kv` watch and one range delete: the router went from 180 MiB to 5.6 GiB.

**Cause.** The limit of 128 MiB for a revision's events was each stripe's. The merge had none, and grew its reply by appending.

**Fix.** Each stripe may send its share of the limit. Those that need more take turns, each with the room that is left, so a revision that lies in one
stripe still arrives. The merge checks the exact sum, and grows its reply once. A watch of a larger revision is told of a compaction, as on a plain shard.
Asking all stripes for the size first would save the wasted fetch, but would wait for a stripe that is down and has no part in the revision.

**Test.** `TestAStripedShardHasOneLimitForAReply` in `conformance/etcdapi`.

**Cost.** Up to 128 MiB is fetched in vain for a revision that is too large. A new field in the request for changes.

# `check` failed on a sound, idle stripe

**Found by** a test with real processes, after a reading of [the check for a follower that is ahead](check-passes-a-follower-that-is-ahead.md).

**How it showed.** Just after one Compact and a list, 5 of 50 checks said that the shard kept compacting.

**Cause.** Hashes compare only at one compaction. The list brought it to the stripe's leader at once. The followers heard of it from the leader's idle entries, up to 0.5 s later, and the five tries spanned 0.4 s.

**Fix.** A stripe's replica that is asked for a hash also asks the ordering group what it has missed. The pause between tries doubles, so that six span 3.1 s.

**Cost.** One read of the ordering group for each hash. A shard that never stops compacting is hashed once more, and reported about 6 s later.

**Not a bug.** An idle stripe is not passed unseen: each replica hashes its own keys and history, at the revision that `check` prints. That is its leader's, which may lack a range delete of the last 0.5 s.
An ordering group has no keys, so its hashes are 0, and only its revisions are compared. No shard's leases are hashed.

**Test.** `TestCheckPassesIdleStripesJustAfterACompaction`, which failed 5 of 5 times before.

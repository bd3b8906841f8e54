# After an outage, a unified Compact took newer history from other shards

**Found by** two independent tests: a recorded check, and one of watches.

**How it showed.** The default shard stopped for 15 s. A Compact to a revision from before then took 140 of 200 pod revisions that were written after it.

**Cause.** The other shards are compacted by the revision's age on the default shard's clock. That clock leaves outages out, so that leases survive them, and the age was too small.

**Fix.** The leader knows how far back its clock has left nothing out: to its election, or its last stall of over a second. For an older revision it gives no age,
and the other shards are left to their own limits on history.

**Options.** Counting the skipped time needs the real time between two leaders' entries. Wall clocks would give it, but nothing else here trusts them to agree,
and a follower's own clock is wrong by its lag, and lost in a restart. Compacting too little is safe, and the next Compact makes up for it.

**Cost.** After a leader change, one of kube-apiserver's five-minute compactions reaches only the default shard.

**Test.** `TestACompactAfterAnOutageKeepsLaterHistoryOfOtherShards`.

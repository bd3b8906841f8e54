# A unified Compact took newer history from a shard that answered late

**Found by** an independent test of clients' records, as a lead from reading the code.

**How it showed.** The pods' leader was paused for 0.6 s during a unified Compact. A pod revision that was written after the Compact's own was then compacted: 4 of 4 with a failover, and 4 of 4 with one replica.

**Cause.** The router asks each shard which revision has a certain age, and the shard counts back from the moment at which it takes the question. Any delay before that, up to the second that the router waits, moved the cut forward.

**Fix.** The router turns the age into a time on its own clock, counted from before the default shard's Compact. Each question has an allowance for its wait, at first 50 ms.
An answer that took longer than its allowance is dropped, and the question is repeated with twice the time that it took, up to a second.

**Not chosen.** Dropping late answers and no more. A shard with a slow disk would then never follow a Compact.

**Cost.** Other shards keep a little more history: 50 ms, and the time that the default shard's Compact took, which for a far client includes its pings. A shard whose commits take over 50 ms is asked at least twice.

**Test.** `TestACompactKeepsLaterHistoryOfAShardThatAnswersLate`.

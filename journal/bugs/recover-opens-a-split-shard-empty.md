# `recover` opened a split-off shard empty

**Found by** an independent tester.

**How it showed.** A machine died early in a split, and the other two later lost their disks. Both shards were recovered and healthy. The prefix read as empty, though the old shard had all 20 keys, and the split could not be repeated.

**Cause.** The new shard was founded open, and began its load only after the routers had restarted. A log from between the two looked like that of a shard which had been opened.

**Fix.** A split's shard is founded as loading. Recovering the old shard also finishes the split of a new one that was recovered first.

**Not chosen.** `recover` could begin the load itself. But clients reach the shard as soon as it has a leader, and one write would make the load impossible.
So a log that an earlier release founded, and that ends in those seconds, still opens empty.

**Test.** `TestASplitShardThatIsRecoveredFromBeforeItsCopyGetsTheOldShardsKeys`.

**Cost.** `status` shows the new shard as `LOADING` a few seconds earlier. No format changed.

# During a split, a lease listed deleted keys

**Found by** an independent test of splits.

**How it showed.** Until the old shard had discarded its copy, `lease timetolive --keys` gave a deleted key, and a live one twice.

**Cause.** The router joined every shard's keys, and two shards had the prefix.

**Fix.** It keeps only the keys that each shard owns. A router that has yet to switch also asks whether the new shard has opened, and if so waits for the switch, as a get would.

**Test.** `TestAnUnfinishedSplitAnswersRightlyAndEndsWithoutAMachine`.

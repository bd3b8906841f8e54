# A split whose machine died in the cutover could not be run again

**Found by** an independent test of splits.

**How it showed.** Every shard had its majority, the prefix was fenced, and the command said that it needed every machine.

**Cause.** That check held for reruns too.

**Fix.** Only adding the shard needs every machine. The fence and the old shard's ownership refuse a router that is left behind.
A split's writes are now steps of a run, as an import's are, so the shards refuse an earlier run that was only paused. Its fence lapses after 22 s, unless the last changes have been copied.

**Test.** `TestAnUnfinishedSplitAnswersRightlyAndEndsWithoutAMachine`.

**Cost.** One more commit in the pause. A command that dies between confirming the fence and telling the routers still leaves the prefix refused until it is run again: the new shard may have opened, so the fence must stay.

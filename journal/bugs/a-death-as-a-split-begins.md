# A machine that died as a split began could not be replaced

**Found by** an independent test of backups. The new shard waited for all its founders, and a move waited for a majority that votes.

**Fix.** If a majority of a shard holds only its founding entry, nothing was ever committed. Its dead replica then moves without a leader, and the founders take the empty one.

**Test.** `TestAMachineThatDiesAsASplitBeginsIsReplaced`.

# During a split, a Revoke that was given up stayed partial

**Fixed.** **Found by** an independent tester, in 3 of 246 Revokes on a finalized cluster.

**Cause.** A new shard is founded at the first cluster version, and the split raised that as its last step. Until then the shard took no intent, which the router took for an unfinished upgrade.

**Fix.** The split raises the version before it copies anything.

**Test.** `TestASplitsNewShardHasTheClustersVersionBeforeItServes` found version 9 without the fix. **Cost.** One more call in a split.

# A shard that was recovered after a split stayed closed, or its split could not end

An independent test of the operator's tools found both. A shard that was recovered from a log in the middle of its copy was `LOADING` for good, and every command refused it.
A lone replica that was recovered empty, after a split was killed past its cutover, kept that split from ending, and so blocked every backup.

**Cause.** Once the file said that the split was done, nothing ended the load again. And the old shard was purged only if the new one had the load's name, which an empty one lacks.

**Fix.** A repeated `split` opens such a shard, and `recover` runs it. If the old shard has not begun to give the keys up, they are copied again first, or the purge would delete the last whole copy.
The old shard's fence now also counts as proof of the cutover. An empty shard is not filled again, since it has served meanwhile.

An imported shard had the same fault once its etcd was gone. No file says that an import has cut over, and every shard may have lost that, so `reopen` opens it on the operator's word.
It does so only if each shard that is loading has jumped in revision, as one that is only being imported has not.

**Tests.** `TestASplitShardThatIsRecoveredFromItsCopyOpens`, `TestASplitEndsAfterItsShardWasRecoveredEmpty`, `TestAnImportedShardThatIsRecoveredFromItsCopyIsReopened`.

**Limits.** A copy goes by key, so what such a log holds is of no one moment. `reopen` takes an unfinished import into a restored cluster for a recovered one; etcd still has every key then.

**That last limit was a bug.** Both stores then took writes, as `TestReopenServesNoUnfinishedImportIntoAClusterWhoseRevisionsHaveJumped` shows on a build of 5fccd61.
The guess from the revision is deleted. `reopen` refuses a shard that an import is loading, unless it is given `--accept-data-loss`.

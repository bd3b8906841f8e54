# A range over shards with a sort target and no order differed from etcd's

**Found by** an independent comparison with etcd.

**How it showed.** `--sort-by=VALUE --limit 2` gave 3 and 4, where etcd and one shard gave 7 and 8.

**Cause.** With no order, etcd takes the limit and one more in key order, and only then sorts. We did that for each shard's piece, and merged the results.

**Fix.** The merge first finds where that many keys end, over all the pieces, and then sorts up to there, at the same revisions.

**Cost.** Such a range reads its keys twice.

**Test.** `TestARangeOverShardsWithNoOrderIsCutBeforeItIsSorted`, against a cluster of one shard.

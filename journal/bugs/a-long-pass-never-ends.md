# An export whose pass took over a minute never ended

**Found by** an independent test of clients, with 75 MB over a link of 1 MB/s. The lease shard keeps a minute of history, and each rerun had the same pass to make.

**Cause.** Pages were read at the revision of the pass's start, and a shard's changes were fetched only after it.

**Fix.** No pass reads an old revision. Each page is read as it is, and a shard's changes are gathered in the background, as etcd's were. A key that differs in the comparison must be among the changes that follow it.
This also frees an import from etcd's compactions, and a split from its source's. Following in the background would not have done alone, since one shard's own pass can outlast its history.

**Test.** `TestAPassMayOutlastTheSourcesHistory`.

**Cost.** An export or split holds the latest value of each key that changes during a pass, up to 8 GiB for each shard.

**Beside it.** A page of etcd that is too large for a message, where large values follow small ones, is asked for again with fewer keys (`TestAPageThatIsTooLargeIsAskedForAgain`).

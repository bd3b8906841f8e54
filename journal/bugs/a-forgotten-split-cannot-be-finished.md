# After the catalog forgot a split's end, the old shard stayed out of service

**Found by** an independent tester.

**How it showed.** The catalog was recovered from a copy from the middle of a split, and a machine with both shards' later logs returned. Every call on the old shard got `no leader`, and no command helped.

**Cause.** The file said `copying`, and the old shard, which had given the keys up, refused every router with that map. A repeated `split` looked for the fence, which was gone.

**Fix.** `split` takes the file forward if the old shard no longer owns the keys, and a split has opened the new one. It asks both, since a wrong step here would put an empty shard in service.

**Test.** `TestASplitWhoseEndTheCatalogForgotIsFinishedAgain`.

**Cost.** One more question to the old shard in each split. Not measured.

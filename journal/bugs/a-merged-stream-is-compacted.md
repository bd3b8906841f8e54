# A RangeStream with no revision was told that its revision was compacted

**Found by** an independent recorded check.

**How it showed.** 26 to 31 of 44 to 131 streams over shards, beside five Compacts a second.

**Cause.** The default shard's keys lie in several pieces. Each later piece was read as a new list at a past revision, which gets none of the 3 s of grace that a list's later pages have.

**Fix.** A later piece is read as a later page. Such a page has no count, so one more read counts the piece.

A stream that takes longer than the grace after a Compact still ends with that error, as one of a single shard does. It cannot start again, having sent a part.

**Cost.** That read.

**Test.** `TestAStreamOverShardsOutlastsACompaction`.

# Recovering a stripe undid an acknowledged range delete

**Found by** an independent test of stripes.

**How it showed.** 300 keys were deleted just after a stripe lost two disks, and its survivor restarted. After `recover`, that stripe's 89 were back.

**Cause.** The ordering group still held the directive, and dropped its queue when the stripe rejoined.

**Fix.** It issues again all that the stripe has yet to follow, in the old order: held writes that came before the delete run before it, and later ones after.
The stripe's claim lists its unrun entries, since it may lack the very entry that a directive names. A delete now says which entry it follows, since the
directive before it may have gone with the lost replicas. Keeping the old revisions was considered, and fails when the survivor is behind: its entries then do not fit the blocks.

**Test.** The rows on range deletes and on an ID's first grant in `TestRecoveryKeepsWhatAnyGroupHolds`.

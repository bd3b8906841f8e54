# Recovering a stripe undid an acknowledged range delete

**Found by** an independent test of stripes.

**How it showed.** 300 keys were deleted just after a stripe lost two disks, and its survivor restarted. After `recover`, that stripe's 89 were back.

**Cause.** The ordering group still held the directive, and dropped its queue when the stripe rejoined.

**Fix.** It issues again all that the stripe has yet to follow, in the old order: held writes that came before the delete run before it, and later ones after.
The stripe's claim lists its unrun entries, since it may lack the very entry that a directive names. A delete now says which entry it follows, since the
directive before it may have gone with the lost replicas. Keeping the old revisions was considered, and fails when the survivor is behind: its entries then do not fit the blocks.

**That fix was incomplete.** A second independent test paused one replica of a stripe during the delete, and then took the other two disks. 115 of 300 keys came back.
The lost replicas had logged the directive, so it had left the queue. The other stripes remembered it, but are asked only when they rejoin too, and even then a delete that the ledger had issued was passed over.

Each stripe's ledger now keeps its last page of range deletes, and issues again those that the survivor has not followed. One list for all stripes would be smaller,
but would not say which of a stripe's held writes came before the delete.

**What can still come back**, after `recover --accept-data-loss`:

| Keys | What it would take |
|---|---|
| Of a delete older than that page (1 MiB), or from before the upgrade | Keeping each delete until every replica of the stripe has it, however long one is away |
| Of a delete that the ordering group's survivor missed too. It is carried out if another stripe has run it since loading its snapshot, but before the writes that the survivor holds with no revision | Each stripe would have to log and save where the delete falls in every other |
| Of a lease whose end the survivor missed, if the end has left the queue and its ID has been granted again | Keeping ends of leases likewise. They are far more frequent |

**Tests.** `TestAStripeThatWasBehindGetsItsRangeDeletesAgain` and the two beside it. The rows on range deletes and on an ID's first grant in `TestRecoveryKeepsWhatAnyGroupHolds`.
`TestDeletedKeysStayAwayAfterARecovery` shows the first and last cases of the table, as a known bug.

**Cost.** A record in snapshots of format 4. Up to 1 MiB for each stripe in the ordering group's snapshot, and a little more in its memory.

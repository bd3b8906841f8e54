# Recovering a stripe undid an acknowledged range delete

**Found by** an independent test of stripes.

**How it showed.** 300 keys were deleted just after a stripe lost two disks, and its survivor restarted. After `recover`, that stripe's 89 were back.

**Cause.** The ordering group still held the directive, and dropped its queue when the stripe rejoined.

**Fix.** It issues again all that the stripe has yet to follow, in the old order: held writes that came before the delete run before it, and later ones after.
The stripe's claim lists its unrun entries, since it may lack the very entry that a directive names. A delete now says which entry it follows, since the
directive before it may have gone with the lost replicas. Keeping the old revisions was considered, and fails when the survivor is behind: its entries then do not fit the blocks.

**That fix was incomplete.** A second independent test paused one replica of a stripe during the delete, and then took the other two disks. 115 of 300 keys came back.
The lost replicas had logged the directive, so it had left the queue. The other stripes remembered it, but are asked only when they rejoin too, and even then a delete that the ledger had issued was passed over.

Each stripe's ledger then kept its last page of range deletes, and issued again those that the survivor had not followed. One list for all stripes would be smaller,
but would not say which of a stripe's held writes came before the delete.

**That left three cases**, which the author of that fix listed:

| Keys came back | Fix |
|---|---|
| Of a delete older than that page | A stripe's leader reports how many directives are in every replica's log. The ledger forgets no others, up to 8 MiB |
| Of a lease whose end had left the queue, and whose ID was granted again | The ledger keeps grants and ends likewise, in a list of their own so that they push no delete out. Without the grants, a held write on the second grant would be refused. Seals are repeated too, or a write that one had refused would run |
| Of a delete that the ordering group's survivor had missed too, if the other stripes had restarted, or if the stripe held earlier writes with no revision | A delete says where it falls in every stripe, and a stripe's snapshot has its latest page of deletes |

A recovery also emptied the ledger's list, so a second one from a replica that was further behind found nothing. It now keeps what the first survivor had.

**What can still come back**, after `recover --accept-data-loss`:

| Keys | Why |
|---|---|
| Of a delete or an end that is followed by 8 MiB of others which the survivor missed too, or from before the upgrade | No replica holds it any longer. Without a bound, one dead replica would fill the ordering group's memory. Refusing range deletes at the bound would let one dead replica stop them, and ends of leases cannot be refused |
| Of a lease whose end both the stripe's survivor and the ordering group's missed, if its ID was granted again | Stripes do not know one grant of an ID from another. Giving them serials was considered and not built: a recovery renumbers grants, and copies have another shard's, so a wrong comparison would delete live keys |

**Tests.** `TestDeletedKeysStayAwayAfterARecovery`, which also shows those two as known bugs. `TestARangeDeleteThatOnlyAnotherStripeHoldsKeepsItsPlace` and the others in its file.
The rows on range deletes and on an ID's first grant in `TestRecoveryKeepsWhatAnyGroupHolds`. With real processes, `TestRecoverOfAStripeRepeatsTheDeletesThatItsSurvivorMissed`, in which 10 keys came back before.

**Cost.** Records in snapshots of format 4, and a field in reports. For each stripe the ordering group keeps about 1 MiB, and up to 16 MiB while one of the stripe's replicas is away. A stripe keeps up to 1 MiB.
A range delete's directive grows by about 10 bytes for each stripe.

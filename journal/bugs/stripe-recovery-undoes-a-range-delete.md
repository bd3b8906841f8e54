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

**That left two more**, which stood in the known issues.

*A lease whose ID was granted again*, when no group still held its end: it was followed by 8 MiB of others, or the ordering group's survivor had missed it too.
Stripes did not know one grant of an ID from another. Serials were rejected for that, since a recovery renumbers grants and copies have another shard's, so a wrong comparison would delete live keys.
A lease now has a *date*, the shard's revision at its grant. Revisions only rise, also through recoveries, and every key of a grant is newer than its date.
So a rejoining stripe that is given a later date than it has deletes that lease's keys which are no newer. A recovered ordering group takes the latest date from its stripes, with that grant's TTL.

Ending the lease outright was considered. Before the survivor's held writes, that changes what a held compare-and-swap finds. After them, it drops an acknowledged write on the second grant.
With dates, a held write counts as made on the latest grant. No rule can do better: once the end's directive is gone, a put just before it and one just after the next grant leave the same disks.
A lease from before the upgrade or a restore has no date, and counts as older than any that has.

*A range delete that no group still holds.* Its bounds are gone, so nothing can repeat it. Without a limit on what is kept, one dead replica would fill the ordering group's memory, and refusing deletes at the limit would let it stop them.
But the loss can be noticed. Each ledger and each stripe keeps the revision of the last delete that it has forgotten. `recover` refuses a survivor from before that, unless the operator names it with `--from`.
It [also refuses](recover-takes-silence-for-consent.md) while the ordering group does not answer, and knows nothing of what was forgotten before the upgrade.

**Tests.** `TestDeletedKeysStayAwayAfterARecovery`, `TestRecoverRefusesADeleteThatOnlyTheLostReplicasHeld` and, with real processes, `TestRecoverRefusesAStripesReplicaThatMissedAForgottenDelete`. `TestARangeDeleteThatOnlyAnotherStripeHoldsKeepsItsPlace` and the others in its file.
The rows on range deletes and on an ID's first grant in `TestRecoveryKeepsWhatAnyGroupHolds`. With real processes, `TestRecoverOfAStripeRepeatsTheDeletesThatItsSurvivorMissed`, in which 10 keys came back before.

**Cost.** Records in snapshots of format 4, and a field in reports. For each stripe the ordering group keeps about 1 MiB, and up to 16 MiB while one of the stripe's replicas is away. A stripe keeps up to 1 MiB.
A range delete's directive grows by about 10 bytes for each stripe. A date takes 8 bytes in each of two trees for every lease of any shard, and up to 10 in a striped shard's directives and snapshots.

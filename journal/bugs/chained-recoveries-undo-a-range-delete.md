# Chained recoveries undid a range delete

**Found by** an independent test of the fixes to stripes' recoveries.

**How it showed.** A replica of the ordering group and one of a stripe were down during a range delete. The ordering group was recovered from the first, and later the stripe from the second.
`recover` exited 0, and that stripe's 9 of 30 deleted keys were back. It took one of two things besides.

| It took | Cause | Fix |
|---|---|---|
| Over 900 KB of later range deletes | The recovered ordering group takes back only the page of deletes in a stripe's claim, and did not note that it lacked the older ones | A claim has the revision of the last delete that the stripe has forgotten. If the ledger ends before that, it notes the loss, and `recover` refuses |
| An earlier recovery of the stripe, which had repeated the delete | A stripe kept only deletes as they were first issued, so its claim lacked the repeat | A stripe keeps repeats too. The ledger takes them back, and repeats them again |

Taking the second delete from the other stripes' claims was considered. Those have it under their own numbers, which say nothing of its place among this stripe's directives.

**Test.** `TestARangeDeleteOutlastsChainedRecoveries`. One of its cases checks that a ledger which the claim does reach back to refuses nothing.

**Cost.** Up to 10 bytes in a claim. Repeats take room in a stripe's page of deletes. Earlier releases issued no directive that is marked as a repeat, so their logs replay as they ran.

**A third case** was found while reading that fix. A repeat has no place in the other stripes, so it is not given to them. If the survivors of the ordering group and of all other stripes had missed the delete,
their keys came back. With real processes, `recover` exited 0.

Each stripe now reports the first revision of the last delete that it has only as a repeat. `recover` refuses, as for a forgotten delete, if the ordering group's survivor and a stripe's are both from before that,
unless one stripe has all deletes from there on as they were first issued. The number follows from the stripe's page of deletes, so no format changes.

| Option, not built | Why not |
|---|---|
| Repeat the delete without its place | A held write could be on either side of it. One guess brings a key back, and the other loses a write |
| A repeat carries the first directive's places | It would need no refusal. But it changes what a rejoin issues, so it takes a new encoding, and a mark in claims for old entries to replay as they ran |

The check errs towards refusing: two stripes that each have the original of the other's repeat could do without it. Like the check for forgotten deletes, it sees only what a survivor has applied.

**Tests.** `TestARepeatedRangeDeleteReachesAnotherStripeOrIsNoticed`, `TestARepeatedDeleteIsLackingUnlessAStripeHasItsOriginal` and, with real processes, `TestRecoverRefusesADeleteThatAStripeHasOnlyAsARepeat`.

**A stripe that started late escaped both refusals.** An independent test of recoveries started the survivor with the repeat 3 s after `recover`, which exited 0 with 12 of 30 deleted keys back (4 of 4).
The check ran once, and took a stripe that did not answer for one that knew of no delete.
It now runs again just before the ordering group is forced, on the survivor chosen there and on the leaders of the restarted stripes, which have loaded their data.
A refusal at that point leaves the stripes restarted and the ordering group down, and `--from` goes on from there.
Refusing until every stripe answers was not built: a more current replica could still start after the check. The test is `TestAStripeThatStartsLateIsAskedForItsDeletesToo`.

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

**Still open.** A repeat has no place in the other stripes, so it is not given to them. If the survivors of the ordering group and of all other stripes have missed the delete, their keys come back.
`TestARepeatedRangeDeleteReachesAnotherStripe` shows it. It was found while reading this fix, has not been run with real processes, and no fix has been tried.
A repeat could carry the first directive's places, or `recover` could refuse.

# A flood of lease grants stops a striped shard

**Found by** an independent tester. One connection kept 4,000 grants under way. None was refused, and most of another tenant's puts timed out.

**Cause.** A grant is answered once the ordering group has queued it for every stripe. Puts get their revisions through that queue, which nothing bounded for leases.

**Fix.** While a stripe that is not away has over 16,384 directives queued, each flow gets 16 grants a second. New parts share one such ration, since they name no flow.
Refusing all grants would have let the flood starve kube-apiserver's. The cost in speed was not measured.

**Test.** `TestStripesThatAreBehindCostOnlyAFloodItsGrants` covers the rule alone. The outage itself depends on the speed of the cores.

**What remained.** Beside another flood on the same four cores, grants were refused and an ordering replica took 190 MiB where the tester saw 700, but 156 of 180 quiet puts still failed.
By itself the tester's case passed in three runs, though a quiet put took up to 3.8 s. One directive for all of an entry's grants has not been tried. Two other things were, in one run each on three shared cores:

| Tried | Slowest put shown | Why it was not kept |
|---|---|---|
| A stripe takes 256 grants or ends under one hold of its lock | 2.3 s, against 3.5 s | It leaves the cause |
| That, and a bound of 5,000 directives | 0.55 s | The queue also holds up to 4,092 that a stripe has done but not logged, so ordinary bursts might be refused. The bound should count only those that it has not done |

**The second fix** counts only the directives that a stripe has not followed, and bounds them at 2,048. On three cores, in two runs each, the slowest quiet put fell from 1.5 and 2.2 s to 0.14 and 0.22 s, and none failed.
`TestADirectiveThatAStripeHasFollowedIsNoLongerQueued` covers the count. **It cost** the flood about two thirds of its grants, and a burst of thousands is now refused sooner.

**That cost was a regression.** CI failed the released `TestEmptyLeasesDoNotFillTheStripesThatEachHoldThemAll`: 50 callers that grant 11,000 leases were told "too many requests" within a second.
It had passed on fewer cores, where the ordering group does not outrun the stripes. The test is right, and is unchanged.

**The third fix** gives each router a burst of 16,384 grants before the ration, as long as no stripe is that far behind. A flood spends it once, and gets no more until it has paused for 10 s.
We did not make refused grants wait in the router: kube-apiserver holds a lock during a grant, for which all its Event writes wait.
`TestABurstOfGrantsIsNotRationedUntilItIsSpent` covers it. **It cost** other tenants much of the second fix's gain at a flood's start. In an independent tester's four runs, on three cores of a very busy machine, the slowest quiet put took 2.8 to 4.8 s. None timed out, and two were refused.

# Recovering an ordering group runs a write that a read had settled

**Found by** an independent test of [exclusions](read-of-one-stripe-settles-no-other.md).

**How it showed.** A stripe is excluded while it holds a put that timed out, and a get in another stripe settles that put. Before the stripe returns, the ordering group loses two disks.
After `recover --accept-data-loss` from its leader, the put is applied: 3 of 3 tries.

**Cause.** An ordering group that had been recovered dropped its exclusions, since it could not tell whether they had ended.

**Tried, and failed.** Keeping the exclusion, unless the stripe has followed later directives, keeps that put out. But it drops an acknowledged write when the survivor is behind: the exclusion had ended,
a write had run and been answered, and the stripe restarted before it logged the directive. In both histories the survivor has an exclusion, and the stripe's log has a write with no directive.
Of the two faults, running a write that timed out was judged the lesser.

**Fix.** The two histories now leave different disks.

- An exclusion always ends with a skip of at least one entry. The ordering group orders nothing more until the stripe has logged that skip, and then also skips the entries before the one that logged it.
  So a survivor that has not followed the skip holds nothing that has run since. Only waiting for the skip to be logged would not do: a survivor's log could end between the two.
- A router asks twice, and answers a read only after the second command. A survivor that has the second knows that the first was committed, and was not just in the tail of a deposed leader's log.

A recovery keeps an exclusion that has had both commands, unless the stripe has run or skipped past it. To judge by the numbers of directives would drop it whenever the stripe had heard of a lease meanwhile.

**That left a survivor whose log ends before the exclusion.** No replica then knew of the read, and the stripe's disks were the same as if the write had been acknowledged.
So the knowledge now has a second home. The ordering group tells every other stripe of an exclusion, and a stripe answers no linearizable read until its own log has the exclusions that it has heard of.
These *witnesses* bring their last 1,024 to a recovery. A stripe that has not run past one runs its entries up to there, and skips the rest of that epoch. Entries of a later epoch may have been acknowledged, and run.

| Option | Why not |
|---|---|
| The ordering group confirms an exclusion only once a witness reports it logged | The reading stripe would first hear of it with its next report. It asks for directives anyway, for the read |
| Keep only the latest exclusion of each stripe | A stripe that is excluded again before it has logged its skip would run the skipped writes |

**A second bug, found by reading** while doing that. A get could have a stripe excluded after the ordering group's recovery, before all stripes had rejoined. The ledger may then be behind,
so an acknowledged write whose directive the stripe had not logged was skipped. Now no stripe is excluded until all have rejoined. No read is answered before that anyway.

**What is left.** The write runs if the ordering group's survivor and every other stripe's have all missed the exclusion. No surviving disk then knows of the read.

**Tests.** `TestAnExclusionOutlastsTheOrderingGroupsRecovery`, `TestAnExclusionThatIsNotInForceDropsNoWriteInARecovery`, which is the kind that the first attempt failed, and `TestNoEntryRunsThatPrecedesTheSkipInTheLog`.
With real processes, `TestRecoverOfAnOrderingGroupRunsNoWriteThatAReadHasSettled`. `TestAnExclusionThatTheSurvivorMissedIsWitnessed` and `TestNoStripeIsExcludedBeforeAllHaveRejoined` show the later fixes. The striped simulation passed 300 seeds.

**Cost.** One more commit of the ordering group when a stripe is first excluded, and one of each other stripe, for which its gets wait. When it returns, the writes of an entry or two more are sent again.
With syncs of 1.7 s, a stripe stored its first put about 10.7 s into the test in 7 of 7 runs. Before, that took 7.3 s in 4 of 7 and 10.7 s in the rest. On a crowded machine it twice took over 20 s.

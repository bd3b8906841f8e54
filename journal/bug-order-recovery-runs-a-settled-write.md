# Recovering an ordering group runs a write that a read had settled

**Found by** an independent test of [exclusions](bug-read-of-one-stripe-settles-no-other.md).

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

**What is left.** If the survivor's log ends before the exclusion, no replica knows of the read. The stripe's disks are then the same as if the write had been acknowledged, so it runs.

**Tests.** `TestAnExclusionOutlastsTheOrderingGroupsRecovery`, `TestAnExclusionThatIsNotInForceDropsNoWriteInARecovery`, which is the kind that the first attempt failed, and `TestNoEntryRunsThatPrecedesTheSkipInTheLog`.
With real processes, `TestRecoverOfAnOrderingGroupRunsNoWriteThatAReadHasSettled`. `TestAnExclusionTheSurvivorMissedIsLost` shows what is left, as a known bug. The striped simulation passed 300 seeds.

**Cost.** One more commit of the ordering group when a stripe is first excluded. When it returns, the writes of an entry or two more are sent again.
With syncs of 1.7 s, a stripe stored its first put about 10.7 s into the test in 7 of 7 runs. Before, that took 7.3 s in 4 of 7 and 10.7 s in the rest. On a crowded machine it twice took over 20 s.

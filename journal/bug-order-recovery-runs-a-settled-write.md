# Recovering an ordering group runs a write that a read had settled

**Open.**

**Found by** an independent test of [exclusions](bug-read-of-one-stripe-settles-no-other.md).

**How it shows.** A stripe is excluded while it holds a put that timed out, and a get in another stripe settles that put. Before the stripe returns, the ordering group loses two disks.
After `recover --accept-data-loss` from its leader, the put is applied: 3 of 3 tries.

**Cause.** An ordering group that has been recovered drops its exclusions, since it cannot tell whether they had ended.

**Tried, and failed.** Keeping the exclusion, unless the stripe has followed later directives, keeps that put out. But it drops an acknowledged write when the survivor is behind: the exclusion had ended,
a write had run and been answered, and the stripe restarted before it logged the directive. In both histories the survivor has an exclusion, and the stripe's log has a write with no directive.
Of the two faults, running a write that timed out was judged the lesser.

**Not tried.** A stripe could log its return before it reports that it has settled, and say so in its claim. The survivor would also have to know that its exclusion had been committed,
and was not only in the tail of its log. That changes the entries and the protocol.

**Tests.** `TestAnExclusionOutlastsTheOrderingGroupsRecovery` shows it, as a known bug. `TestAnExclusionThatHasEndedDropsNoWriteInARecovery` is the one that the attempt failed.

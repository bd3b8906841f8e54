# A recovered stripe gives its last writes new revisions

**Open. Found by** an independent test of the operator's tools.

**How it showed.** A stripe's replica is killed just after it has acknowledged a Lock, the other two disks are lost, and `recover` uses it. With real processes the holder's key went from create revision 6 to 9, past a waiter's 7.
Killed 2 s later, it kept its revision. That run's waiter had given up, so two holders at once were not seen, but they follow from the order.
A swap on the old revision fails. None passes wrongly, by reading: the new revision is above every one issued.

**Cause.** A write's revision reaches the stripe's log with a later entry. The ordering group drops the directive once the lost replicas have logged it, so `reissue` runs the write at a new revision.

**Why it is open.** Keeping the old revisions needs a longer record in the ordering group and a new rule for replay, and [fails for a survivor that is behind](bug-stripe-recovery-undoes-a-range-delete.md). It was not tried again.
The same recovery may lose the holder's key outright, with the same outcome.

**Test.** `TestARecoveredStripeKeepsTheOrderOfALocksKeys`, marked.

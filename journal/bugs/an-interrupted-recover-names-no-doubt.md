# An interrupted `recover` named no key in doubt

**Found by** reading the manual, which admitted it. On the real programs a repeat printed only that there was nothing to recover.

**Cause.** The list came last, after a wait that the command says is safe to interrupt.

**Fix.** An interrupted command prints what it knows as it ends. A repeat asks the replicas for the last recovery's list, which covers one that was killed.

**What stays.** Only the chosen replica has the list, in memory, and a stripe has none. To save it in the catalog would make a recovery need the catalog's majority, which the same lost disks may have taken.

**Test.** `TestRecoverGivesNoCreateRevisionASecondCreator` checks the repeat. No test interrupts the command at that wait.

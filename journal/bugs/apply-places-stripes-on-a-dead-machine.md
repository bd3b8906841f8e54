# After healing, `apply` placed new stripes and replicas on the dead machine

**Found by** an independent tester, five times.

**How it showed.** An edit of `stripes` or `replicas` was refused, since a replica "is to run on" a machine that does not answer. The operator had named no machine.

**Cause.** Healing had emptied the dead machine, so it was the placer's first choice.

**Fix.** What the file leaves open goes to a machine that healing has given up, and that is still silent, only if it has no other place.

**Test.** `TestAnEditPlacesNothingOnAMachineThatHealingHasGivenUp`.

**Cost.** None measured.

# Two deaths paused a small cluster's healing for good

**Found by** a reading of the journal, and reproduced in the controller's simulation. Two of under twenty machines died within half of `heal_after`. Groups stayed one fault from an outage until an operator drained one.

**Cause.** Two machines are over a tenth of such a cluster, and the brake for wide outages has no end.

**Fix.** If the silent machines are just two, the pause ends after twelve times `heal_after`, which is an hour by default. Three or more still need an operator, since their copies could overload what is left.

**Dropped:** to heal only critical groups then. `pods` is as near to its outage as `leases`, and the check for room already protects the others.

**Cost.** Two machines that are away for over an hour, with no hold, cost a copy of their replicas.

**Tests.** `TestTwoDeathsAtOnceAreHealedAfterALongerWait` and `TestHealingEndsWhicheverMachineDiesDuringIt`.

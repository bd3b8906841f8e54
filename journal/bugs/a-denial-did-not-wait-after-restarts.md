# A denial did not wait for a dropped router once every process had restarted

**Found by** a reading of [the design](../rules-that-lapse.md), which admitted it.

**Cause.** Only the processes that saw a router dropped knew that its rules might hold for 21 s more, and they kept that in memory.

**Fix.** A process says whether it has run for less than that. If all have, and a machine is silent or was ever removed, the command waits until one has not.

**Not chosen.** A time in the catalog would rest on the machines' clocks. To wait for every young process would hold up each denial after any one restart, though an older process has seen all.

**Cost.** Such a cluster's denial is in force at once as before, but for 21 s after a full restart the command reports it later.

**Test.** `TestADenialWaitsForADroppedRouterThoughEveryProcessHasRestarted`.

# An `apply` that spread stripes skipped the check of denials

**Found by** an independent test of the operator's tools. An `apply` of a denial failed for a hung router, as it should. The next one gave stripes to a new machine and exited 0, and the router took denied puts when it resumed.

**Cause.** Any command with edits to the file counted as one that only moves processes, and such a command need not see every router deny an old rule. `apply` has edits when it spreads stripes.

**Fix.** It goes by the command.

**Test.** `TestAnApplyThatSpreadsStripesNeedsEveryRouterToo`.

**Cost.** In a cluster with denials, that `apply` too fails, with the change made, while a machine with routers is silent.

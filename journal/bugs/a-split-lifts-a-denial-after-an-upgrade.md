# After an upgrade, a split lifted a denial that most machines had saved

**Found by** an independent test of [the fix that lets `apply` replace an upgraded machine's rules](an-upgrade-keeps-old-rules.md), which caused it. Under 29af93a a denial was saved in the own files of two machines of three.
After the upgrade a split exited 0, and both let in what their files denied.

**Cause.** The two took their rules for the cluster's, since most machines ran them, but the third never got them. A split spreads the commonest text, and the first machine's in a tie.
A new disk, or a certificate's path in each file, made that the third's.

**Fix.** A machine takes such rules for the cluster's only once every machine runs them. A split also refuses, before it changes anything, if a machine that answers would lose a denial.
That refusal alone would miss a machine that is down during the split.

**Cost.** While any machine is down, and in a cluster of over 33 machines, the rules go on counting as an edit. A machine that then misses the first `apply` denies what either list does until the next.

**Tests.** `TestASplitKeepsADenialThatMostMachinesSavedBeforeAnUpgrade` and `TestASplitTakesNoMachinesDenialAway`.

# Applied levels and flows were dropped

Found by an independent test of the operator's tools. A `level` or `flow` rule that `apply` had given stopped holding on a machine that got a new disk, or in whose own file any rule was saved.
`status` said nothing. It came with the fix for [a split that lifted a denial](split-lifts-a-denial.md).

**Cause.** `Config.And` returned its first list alone if the second denied nothing more, and its test compared only denials. Backups and restores join rules with it too.

**Fix.** A request takes its level and flow from the first list, or else from the second. A rule that only allows also hides later levels, so putting all levels in front would have changed
their meaning: they are narrowed to each exception, as denials are. Rules that an earlier one covers are left out, since such a denial still stopped a range.
The cluster's levels go before those of the file with which a directory began, and a backup's before those of an older file. A saved edit goes first.

**Test.** `TestJoinedRulesKeepTheLevelsAndFlowsOfBoth` on random rules, `TestJoinedRulesAllowARangeThatBothDo` and `TestAppliedLevelsOutliveANewDiskAndAnEdit`.

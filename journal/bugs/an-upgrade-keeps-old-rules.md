# After an upgrade, rules that `apply` had replaced held again

An independent test of the operator's tools found two ways. 29af93a keeps one list of rules on a machine, so this build must guess at its first start whether the machine's own file is an edit.

## A machine that missed the first `apply` kept the old rules

**Cause.** An own file with the same rules as the directory was taken for an edit, since 29af93a copies an edit there. It is also what every machine has that was founded with its rules. Only an `apply` that reached the machine set that aside.

**Fix.** Such a machine asks the others, at its start and from then on. Once all run the same rules, they are the cluster's: [most were not enough](a-split-lifts-a-denial-after-an-upgrade.md).
Never taking them for an edit was rejected: a split would then lift a denial that was saved on one machine.

**Test.** `TestAnUpgradedMachineThatMissesAnApplyTakesItsRules`. **Limit.** A machine that is down from before the upgrade until after that `apply` has nobody to compare with. It denies what either list does until the next `apply`, and logs that at later starts.

## The upgrade's steps brought a lifted denial back

**Cause.** The new `host` refused a blank field, so step 4 had the machine's own file mended. The new time of that file passed for an edit of all its rules.

**Fix.** `host` takes a blank in rules that the directory has already run with, so the steps save no machine's file. Deleting the blank afterwards changes no rule, and so is no edit.
A start logs any denial that only the machine's own file has.

The directory does not say what the file held before, so a mended blank cannot be told from [a denial that was added while the machine was stopped](denial-saved-while-stopped.md).
Ignoring the file's time would lose that denial, and was rejected. So a file that is saved between the two builds still counts as an edit.

**Test.** `TestAnUpgradeNeedsNoEditThatBringsADenialBack`.

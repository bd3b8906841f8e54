# A denial saved while a machine was stopped was never taken

Found by an independent test of guards. It needed one earlier `apply`.

**Cause.** The start dropped the older file, and marked its text as handled.

**Fix.** The rules last read are [kept in the directory](split-lifts-a-denial.md), and a start compares the file with them before any router runs.
An earlier build's directory has no such record. Taking its own file regardless would bring back denials that `apply` had lifted, so there an older file counts only if it was saved after `cluster.yaml`.

**Test.** `TestAMachinesOwnDenialHoldsUntilItIsLifted`, `TestAnEarlierBuildsDirectoryKeepsItsRules`.

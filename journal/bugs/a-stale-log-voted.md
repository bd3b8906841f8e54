# A stale log voted on its own machine's word

**Found by** two independent testers.

**How it showed.** One machine of three ran for a while from another log, or went on past a snapshot. A second died, a write was acknowledged, and the third died.
The first came back with its older log, and the second returned. A linearizable read then gave the old value, and still did with all three healthy. There were four ways in:

| The older log | Who vouched for it |
|---|---|
| The service's directory, after a start by hand as root with another `--dir` | Its witness, since the note of the last directory is kept for each user |
| The same with one user | `disks_never_rolled_back` |
| A disk that was unmounted for one boot | `disks_never_rolled_back` |
| A machine's snapshot, with its memory | Its witness |

**Cause.** Only the machine was asked whether its log was the latest.

**Fix.** [The group keeps each log's mileage](../the-group-keeps-each-logs-mileage.md), and any peer overrules the machine.
`vouch` had the same blind spot for a directory from before a restore or recovery, so it is now refused while a peer answers from a later one that has run.

**Tests.** `TestAPeerThatMissedTheWritesStillKnowsAnOldLog`, `TestAnOldLogWaitsForThePeerThatKnowsBetter`, `TestAFollowerTakesNoEntryFromALeadersPast`,
`TestALogFromBeforeARecoveryIsNotVouchedForBesideALaterOne` and `TestImagesAmongAllFaults` in the simulation,
and `TestAPeerOverrulesTheWordForALogThatWasLeftIdle` with real processes.

**A wrong guess.** The manual said that a second `--init` makes a replica vote as if it had lost nothing. It does not: a founder has no history until all founders meet, and it refuses `vouch`.
The first test has that case too, and it passes without the fix.

**Cost.** The decision has it.

# A voter of the catalog with an old disk kept its vote

**Found by** a reader of [the catalog's own entry](../the-catalog.md), which admitted these. Each was reproduced by its test.

**Cause.** As [for replicas](a-stale-log-voted.md), only the machine was asked whether its disk was the latest.

| How it showed | Fix | Test |
|---|---|---|
| A voter that was resumed with its memory, or vouched for, committed a revision a second time, with a voter that had missed the first | Each start draws a token, which the next revision seats. Each revision also says which one the voters' disks had reached. A disk that falls short of either counts as lost | `TestAVoterThatMissedARevisionStillKnowsAnOldDisk` |
| A founder went back to its disk from before the catalog, and founded a second one with the machine that had never voted | A used directory with no catalog counts as rebooted, unless its replicas have run since the boot and it has stored no catalog since. It then needs all founders, or `vouch`, which now reaches founders too | `TestAFounderThatGoesBackFoundsNoSecondCatalog` |
| An old copy of the only voter led at once, though the catalog had three voters by then | After a reboot it waits for 6 s, and for another machine. If it knows none, it waits for as long as its lone replicas do | `TestAnOldCopyOfTheOnlyVoterTakesNoCommands` |

**An option that was rejected.** To distrust every voter that learns of a revision which it never accepted. That is also what a voter sees that was only away, so one that returns as another dies would stop the catalog.

**A wrong guess.** The second test first took the catalog from two seated voters. That is the loss of most disks, which rightly needs `recover`.

**What nobody knows.** A revision tells of the one before it. So a snapshot of a running voter shows as old only to a machine that has seen that voter restart, or has two later revisions.
An only voter that is resumed with its memory still leads until another machine answers.

**Cost.** One revision for each restart of a voter's supervisor. After a reboot, an only voter takes no change for 6 s. The state has one more field, which an older build drops without harm. Not measured.

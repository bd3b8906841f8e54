# A restart counted on a replica that had just stopped

**Found by** one failure of `TestAnOperationThatIsHeldUpShowsInStatusAndCanBeCanceled`. Machine c stopped, and 130 and 390 ms later the controller restarted the two other replicas of its shard.
Each restart took the quorum away for a moment. Nothing was lost.

**Cause.** We first guessed that the controller had kept a report from before the operation, but it drops those at each revision. The report was new, and its evidence was old.
A leader called a member well if it had heard it within an election timeout, and a restart of a small replica is quicker than that. A move could take a vote away on the same evidence.

The simulation showed a second way once its answers took time. While healing also asks about a group, the group could answer before a restarted replica had stopped, and its machine after it was back.

**Fix.** For each report the leader calls the roll, with a random number. Only a member that sends the number back, and is not stopping, is well.
One that does not is behind, and not down, since a member that is down may lose its vote with no further check. The controller trusts a report only if it asked after it had seen the last restart.

| Other option | Why not |
|---|---|
| Mark a peer down when its connection closes | A power cut closes none |
| Wait for a timeout before each step | That is a pause for each of thousands of replicas, and rests on a clock |
| Commit an entry, and see who stores it | Each `apply` would cost every replica a sync |

**Tests.** `TestAMemberThatHasJustStoppedIsNotReportedWell` and `TestARestartRestsOnNoReportFromBeforeTheLast` each fail without their half of the fix. The random seeds of the consensus simulation check the first too, but did not find it.

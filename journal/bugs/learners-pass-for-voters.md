# Learners passed for voters

**Found by** an independent test of changes. After an interrupted growth from one replica to three, `status` said `healthy 3/3` with one voter. `drain` then set that voter aside.

**Cause.** A learner reported `follower`, and commands counted the file's replicas. `apply` moved before it promoted.

**Fix.** A replica reports Raft's voters. `status` shows the others as `learner` or `recovering`, says to run `apply`, and counts the majority among the voters.
A change moves replicas that do not vote, then finishes the shard's growth, and only then moves a voter.

**Test.** `TestLearnersAreNotTakenForVoters`, `TestChooseMoves`, `TestCheckSpare`. The last lost its argument for the members, and kept all its rows.

**Cost.** `role` in `status --json` has one more value.

## Recovering from a learner

If the only voter lost its disk, `recover` said that a learner with every key "holds no data". A chosen learner now appends and commits the entries that give every listed replica its vote,
so the quorum is the one that `recover` counts. Changing only its own view of the members was dropped on paper: a restart would replay the log and undo it.
The test is `TestAShardIsRecoveredFromALearner`. It first failed with `no leader` after a good recovery, because it had not restarted the router as `apply` does.

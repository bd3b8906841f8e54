# Learners passed for voters

**Found by** an independent test of changes. After an interrupted growth from one replica to three, `status` said `healthy 3/3` with one voter. `drain` then set that voter aside.

**Cause.** A learner reported `follower`, and commands counted the file's replicas. `apply` moved before it promoted.

**Fix.** A replica reports Raft's voters. `status` shows the others as `learner` or `recovering`, says to run `apply`, and counts the majority among the voters.
A change moves replicas that do not vote, then finishes the shard's growth, and only then moves a voter.

**Test.** `TestLearnersAreNotTakenForVoters`, `TestChooseMoves`, `TestCheckSpare`. The last lost its argument for the members, and kept all its rows.

**Cost.** `role` in `status --json` has one more value.

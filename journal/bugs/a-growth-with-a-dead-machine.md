# A growth with a dead machine could be neither finished nor undone

**Found by** an independent test of changes. `apply` stopped half way, `replace-machine` wanted the new replicas to vote, and `status` advised `recover` for a shard that took writes.

**Cause.** Nothing refused the growth, and replicas that had not joined counted as members.

**Fix.** A growth is refused unless all present replicas vote. If a machine dies after that, its replica moves without waiting for those that [have yet to join](learners-pass-for-voters.md).

**Test.** `TestAGrowthAndADeadMachine`.

# `recover --shard` still guessed the layout, and lost writes

**Found by** an independent tester of [the last fix](a-shards-recovery-rolls-the-catalog-back.md), whose author had marked the third form.

**How it showed.** In each form the catalog had no quorum, and its only copy was on a machine that had been away.

- Healing had moved two replicas, which raises no generation. The shard was recovered on its old members. The one silent machine returned with the later file, and 10 of 10 new writes were set aside.
- An added machine had got a shard's only replica. Every machine of the copy answered, so another shard's recovery restarted the catalog. The advised `apply` and `recover` then began the shard with 0 of 20 keys, beside its log.
- The shard had been shrunk onto the silent machine.

**Cause.** The command went on unless it saw a sign of a change. One silent store and one wiped one were a majority, so they can have made any change, and left no sign.

**Fix.**

- With no leader in the catalog, it refuses while any store is silent, or any shard has no log where the copy says. `recover --catalog` goes on from there, and its revision overrules any that returns.
- When it does restart the catalog, that is the whole of `recover --catalog`, with the generation's leap.
- A machine offers its copy to one that has an earlier copy and no leader. The others never asked a machine that their copy lacked, so "start it" was no working step.
- Before a lone replica is begun empty, the machines are asked for the log of a later member. That member gets its seat back, and its machine puts the folder back.

**Not chosen.** More signs, such as a spare store or a file that is only a machine's copy, would have spared the commonest recovery a step. But with an old file, the shrunken shard looks just like that recovery.
Never restarting the catalog leaves the recovered shard open to a machine that returns, and the manual promises the restart.

**Left.** A copy can still lack an added machine, if every shard has some log on the others and the caller's file is as old. The restart then overrules that machine, and a shard's recovery does not look at its logs. `TestRecoverNoticesAnAddedMachineThatHasTheBestLog` marks it.
By reading, a log that gets its seat back keeps its revisions, even if the replica had moved on once more to a disk that is lost. [That was fixed later](recover-and-forgotten-members.md).

**Tests.** `TestAShardThatHadShrunkOntoASilentMachineKeepsItsNewWrites`, `TestAMachineThatReturnsWithLaterStripesUndoesNoRecovery`, `TestAShardsRecoveryForgetsNoMachineThatWasAdded`, `TestRecoverUsesTheLogOfAMachineThatTheCatalogForgot`.
The second replaces `TestASecondRecoveryKeepsTheWritesThatFollowedTheFirst`, whose first recovery is now refused.

**Cost.** With one machine of three dead and one wiped, the operator must now run `recover --catalog` first, and `TestAWipedMachineRebuildsWhileAnotherIsDead` has that step. No time was measured.

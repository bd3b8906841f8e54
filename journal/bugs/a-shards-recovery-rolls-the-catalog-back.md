# Recovering one shard rolled the catalog back, and other shards lost their keys

**Found by** an independent tester of [the fix that caused it](recover-goes-by-a-stale-catalog.md).

**How it showed.** One machine of three missed a change of stripes, or the end of a split. Later the second was off and the third lost its disk. The operator recovered another shard, and the second machine returned whole.
The changed shard was down. The advised `apply` made it healthy with 0 of 20 keys, and deleted the only copy. A split shard was founded again, empty.

**Causes and fixes.** It took five mistakes, and each is mended.

| Cause | Fix |
|---|---|
| `recover --shard` recovered the catalog by itself, since one silent machine "is no majority". It and a wiped one were | It restarts the catalog only if every machine answers, and neither they nor the caller have a later file. Otherwise it leaves the catalog alone |
| Editions are numbered by the generation, which a recovery took back | `recover --catalog` makes the generation leap to the clock's time. The catalog records the leap, so that the operator's file still counts as current |
| A supervisor cleared a new group's folder before it founded that | A replica keeps any log of its own, and anything else is set aside. Spares that vanish in a catalog's recovery are kept too |
| The file's word `copying` let a majority found a split's shard | The old shard's leader must also say that it owns the keys and has no fence |
| Nothing brought back stripes that the catalog had forgotten | The machine labels their folders, and `recover --shard` gives the file the edition that the shard's log has. Until then the controller plans no change of that shard |

A recovery of the catalog also kept the caller's denials in a second step, which an interruption skipped. It now takes them in the same revision, with those of any machine that has a later copy, and with the names of removed machines.

[A later fix](recover-guesses-the-layout.md) replaced the choice, limits and cost below.

**Not chosen.** Refusing every recovery without a catalog is safest, but adds a step to the commonest one: one machine of three dead, and one wiped.
So the command refuses only on a sign that the shard has changed: two stores are silent, the caller's file has another layout for it, or the copy is from the middle of its split or change of stripes.

**Left.** With no such sign, the silent machine can still return with a change of the recovered shard. If that is one of stripes, the shard is down until a second `recover`, which keeps the writes that followed the first.
If the shard had been shrunk onto that machine, its copy serves again, and the recovered logs are set aside. Only the operator's later file can show that beforehand. `TestAShardThatHadShrunkOntoASilentMachineKeepsItsNewWrites` marked it, and now passes.

**Tests.** `TestARecoveryFromAnOldCatalogTakesNoStripesFromAnotherShard`, `TestARecoveredCatalogDoesNotFoundASplitShardAgain`, `TestAMachineThatReturnsWithLaterStripesUndoesNoRecovery`,
`TestFoundingAGroupDeletesNothingThatItFinds`, `TestARecoveryOfTheCatalogLowersNoGenerationAndReadmitsNobody`.
The first caught two slips of mine: a nil map, and an edition that was read before the log had been replayed.

**Cost.** After a shard's recovery beside a dead machine, the catalog takes no change until that returns or `recover --catalog` runs, as in the last release.
A recovery that too few replicas answer is refused 10 s later. No time was measured.

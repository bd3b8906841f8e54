# A death during a move blocked every later change

**Found by** an independent test of changes, on a shard of five. Each command first tried to finish the move, which needed the dead peer's word.

**Fix.** A step leaves a machine untold if its replica needs the word of a dead peer that the same command will move. Dead replicas move first, and both then arrive together.
Every replica that stays must still confirm: a majority is [not enough](../changing-a-running-cluster.md).

A shard of three has no majority left in that case. The refusal now names the way on: an empty machine under the dead one's name, at any address, then `apply` and `recover`.
Letting `replace-machine` take a replica from such a shard was dropped: a machine that is only away may hold the last running copy of a write.

**Test.** `TestAMachineThatDiesDuringAMoveIsReplaced`, `TestAShardOfThreeThatLosesAMachineInAMoveIsRecovered`.

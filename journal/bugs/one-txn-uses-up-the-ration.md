# One cheap Txn left the ration in debt

**Found by** an independent test of odd input. A Txn that ran in 5 ms was quoted 2.5 GB, and another tenant's large puts on an idle lease shard were then refused for over a minute.

**Cause.** A write's whole turn was added to a clock that all greedy flows share. The fair queue did the same to the write's level.

**Fix.** Others wait for at most 2 s of a turn, which is less than a write may wait. Its own flow waits for all of it, up to a minute. In the fair queue an item counts at most 4 MiB against its level.

**Tests.** `TestOneHugeWriteLeavesOnlyItsOwnFlowInDebt`, `TestOneHugeCostDoesNotStarveItsLevel`.

**Cost.** A flood of huge writes from many flows gets one through each router every 2 s. Each is held to [its limits](one-txn-stops-a-shard.md).

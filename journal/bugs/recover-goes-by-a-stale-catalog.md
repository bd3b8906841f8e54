# `recover` went by a stale catalog, and returning machines undid it

**Found by** an independent tester, in two forms. Each lost 10 of 10 writes that were acknowledged after the recovery.

**How it showed.** A machine that had missed a change came back first after an outage, beside one or two empty ones. `recover --shard` exited 0.

- It had missed healing's move of its replica. It and an empty machine passed for a majority, so the shard forked. The real majority returned, and the recovered logs were set aside.
- It had missed the end of a change of stripes. The shard was recovered without stripes, and went back to them when the other machines returned.

**Cause.** The command took members and stripes from any copy of the catalog, with no quorum behind it. It recovered the catalog only afterwards, and only if every voter answered.

**Fix.** With no leader in the catalog, `repair.ByCatalog` recovers that first, so a machine that returns follows the recovered file.
It refuses if two or more machines that can hold replicas are silent, or one is and the operator's file is later than the copy: those can be a cluster by themselves.
The operator starts them, or gives the word that they stay off by `recover --catalog`.

That left one way back. The recovered file can be from the middle of a change of stripes, and one returning replica of the new stripes has opened.
It wins their election, and its report makes the ordering group take up that edition. So a recovery of the ordering group calls the change off, if a replica of the new stripes is missing.

I first judged that before the recovery. An older test then had its change called off, since its replicas were still starting.

**That fix lost data,** and [has been replaced](a-shards-recovery-rolls-the-catalog-back.md).

**Not chosen.** Always asking for `recover --catalog` is simpler, but adds a step to the commonest recovery: one machine of three dead, and one wiped.

**Tests.** `TestRecoverDoesNotForkAShardThatHasMovedOn`, `TestAMachineThatReturnsDoesNotUndoARecovery`.

**Cost.** A recovery with no catalog waits up to 10 s longer for an election, and surveys the shard twice. It drops a change of the file that only a missing machine had. Not measured otherwise.

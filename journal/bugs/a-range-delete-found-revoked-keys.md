# A range delete found the keys of a lease that had ended

**Fixed.** **Found by** an independent tester, in a striped shard. We found it in plain shards by reading, and then by a test.

**How it showed.** A Revoke had committed at home, and a holder did not know yet. A range delete there counted and returned the lease's keys.

**Causes.** An ordering group has no keys, so it cannot tell that a range has one [in doubt](../revoking-in-every-shard.md).
And to end the starvation of ranges, a plain shard had begun to heed only overdue intents, since a range has waited for the others. But only a Txn with a Get had. A range delete or a compare of a range had not.

**Fix.** A striped range delete first reads the frontier, which waits for Revokes. If a lease may still be in doubt, it asks the stripes.
A plain shard refuses a range that has not waited, if it has a key in doubt. The router then makes one linearizable read, and sends the write again with a mark, so that later Revokes cannot starve it.
Older builds ignore the mark, and have no intents.

**Tests.** `TestARangeDeleteFindsNoKeyOfALeaseThatHasEnded`, `TestNoRangeDeleteIsSentOverAKeyInDoubt` and `TestARangeIsWrittenOverAKeyInDoubtOnlyAfterWaiting`.

**Cost.** A striped range delete takes one more linearizable read, and so waits for distant writers as reads do. Not measured.

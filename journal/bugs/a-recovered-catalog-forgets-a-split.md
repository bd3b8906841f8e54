# A recovered catalog forgot a whole split

**Found by** an independent tester of the operator's tools.

**How it showed.** The catalog was recovered from a machine that had missed a split. Machines with the new shard's logs then returned.

| The old shard was recovered from | What happened | Cause | Fix |
|---|---|---|---|
| A log from after the split | `recover` exited 0, and the shard served no key. No command mended that | It refuses routers whose map lacks the split, and only a copy could add a shard | `recover` says to repeat the split. That lists the shard again, with its replicas where their logs are, and founds nothing |
| A log from before it | The same split could neither end nor be called off, and kept out all others | The new shard ran the abandoned logs | `split` refuses that name before it changes anything, and says where such a log is. Another name works |

**Not chosen.** To add the shard as copying would found an empty replica beside each log. To let any file add a shard whose split is done would drop the check against stranded keys, so the catalog has a request for it.
A machine could set an abandoned log aside by itself, but that has writes which the recovery lost, and the operator should hear of them.

[Two forgotten splits of one shard](two-forgotten-splits.md), and [a split with no log left](a-forgotten-split-with-no-log-left.md), were mended later.

**Tests.** `TestASplitThatTheCatalogForgotIsRecalled`, `TestANewShardRunsNoLogOfASplitThatARecoveryUndid`. Both failed without the fix.

**Cost.** A new split asks each supervisor twice more. No time was measured.

# A forgotten split with no log left stopped its old shard for good

**Found by** an independent tester of [the recall of forgotten splits](two-forgotten-splits.md).

**How it showed.** The catalog was recovered from before a split, and the new shard's only disk was lost. The old shard had all its keys on three replicas, but answered `no leader`, and `backup` refused. Only a restore ended that.

**Cause.** The old shard refuses routers whose map lacks the split, and `split` listed a forgotten shard again only if it found a log of it.

**Fix.** `split --accept-data-loss` lists the shard with one replica and no log. `recover --shard` then begins it empty, as it does any shard whose only replica has lost everything. No command can take a split back, so `split` first checks that:

- The old shard lacks every key of the prefix, and not as a part of a wider one.
- Every machine answers, also those that only a cluster file has. A supervisor of 22ef8551 cannot list its logs, so it is refused.
- No machine has a log of that shard, running or not. Nor has any the log of another forgotten shard whose prefix may overlap, since the operator may have the name wrong.

**Not chosen.** To give the keys back to the old shard would need a new kind of log entry. To list three empty replicas would leave the shard down, since only a lone replica can begin empty.

**Left open.** Two nested splits are forgotten, the first has no log, and the second has one. The second waits for the first, and the last check refuses the first.
Dropping that check is not enough, by reading: a shard that begins empty has no record of the keys that it gave away, so `split` would take the inner log for an abandoned one, and its keys would read as absent. That was not tried.
Taking the second's folders out of the machines' directories passes the check, and loses its keys.

**Limit.** A machine of which [no trace is left](../../README.md#known-issues) is not asked.

**Also fixed.** A shard of one replica that was recalled without `--replicas` got three, of which two had no vote, and `--class` was dropped too. The label of a log now has both, and flags that are left out come from there.

**Tests.** `TestForgottenSplitsWithNoLogLeftBeginEmpty` covers both fixes. `TestAForgottenSplitInsideOneWithNoLogLeftIsRecalled` shows what is open.

**Cost.** One flag, one route of the supervisor, and two fields in the label.

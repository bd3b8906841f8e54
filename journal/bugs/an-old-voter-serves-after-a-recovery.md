# An old voter served beside a recovered shard

**Found by** an independent test of the operator's tools. [The recovery from a learner](learners-pass-for-voters.md#recovering-from-a-learner) had made it possible.

**How it showed.** A growth from one replica to three is interrupted, the voter's machine dies, and `recover` restarts the shard from a learner. The machine returns while one of the others is down.
Its replica elects itself, gives linearizable reads of the old lineage, and acknowledges puts that are later set aside.
In a growth from three to five with two voters dead, `recover` chose the third, set both learners' data aside, and waited for ever.

**Cause.** `recover` counted a majority of the file's replicas. That need not overlap a majority of the old voters, nor contain one.

**Options.**

| Option | Verdict |
|---|---|
| Give every replica its vote whichever log is chosen | Ends the wait, and lets the two dead voters serve together when they return |
| Have a voter in mid-growth wait at its start for most of the file's replicas | Misses one that was only paused or cut off, and lets two dead newcomers stop a sound shard |
| Refuse while most voters are away | Built. It is the rule that a shard has before and after its growth |

**Fix.** `recover` needs a majority of the chosen log's voters to answer. It also refuses if those that are away could be a majority at a later step of the growth, which the logs that answer may not know of.

**A wrong guess.** The first message advised `replace-machine`, which refuses a shard with no majority. The way on is the usual one: start a machine under that name with a new directory.

**Cost.** The operator has to start that machine first.

**Tests.** `TestRecoverNeedsMostVotersOfAGrowingShard`. `TestAShardIsRecoveredFromALearner` had a case that recovered with the voter dead, which is the unsafe step. It now expects the refusal, and takes the way on.

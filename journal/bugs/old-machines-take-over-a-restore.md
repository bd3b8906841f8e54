# Machines that a restore left behind took the restored cluster over

**Found by** an independent test of recent fixes. The last release did not have it. After a backup, an `apply`, and a restore on one old machine and two new ones, the other two old machines came back.
The first took their file, the new ones stopped as dropped, and 200 of 200 writes acknowledged since the restore were missing. A restored lone replica did not start again after a reboot.

**Cause.** The fix for a lone replica beside its grown shard let machines offer their file to one that does not name them. A restore keeps the ID and takes the generation back, so the abandoned file looked later.

**First fix, since replaced.** Each restore got a name in `host.json`, and a machine that had one heeded no machine without it. A restore by an earlier release has no name, and two restores to the same places shared one.
A second independent test lost 200 of 200 writes that way. Guards on who may take an offer narrowed it, and left a restored machine following machines that its file still named.
Names also had no order, so machines without replicas needed an exception, and peers had to vote on a name.

**Fix.** Every release has written the answer into the logs: a restore begins a later epoch. A supervisor reads its logs' epoch once, when it restores or first meets an earlier release's directory.
It keeps that in `host.json`, and takes a higher one from machines that run the same generation with the same places, or with a file that it learns or is sent. It heeds no machine of an earlier epoch than the latest that it has heard of.
A restore that hears a machine with a later generation goes above that one's epoch, whatever the clocks say. The names, their votes and the exception are gone.

Commands had the same mistake: with the abandoned file only one generation ahead, `split` took it for the cluster's. They now refuse a newest file that only machines of an earlier epoch run.

Dropped on paper:

| Option | Why not |
|---|---|
| A jump in generation | It would outdate the operator's file, and mends no earlier restore |
| Order files by epoch, so that machines left behind follow the restore | One trial restore on a named machine would take the real cluster over |
| Follow the replicas' epoch for as long as they run | A machine left behind whose replica rejoins the restored shard would look current, with its abandoned file |

**Tests.** `TestMachinesLeftBehindByARestoreDoNotTakeItOver`, `TestMachinesLeftBehindByTheLastReleasesRestoreDoNotTakeItOver`, `TestAMachineWithoutReplicasLearnsAcrossARestoreThatItMissed`.

**Cost.** The first start on an earlier release's directory reads each log's last segment.
A machine that is restored alone into a cluster of a later generation does not catch up, and commands are refused until it, or all of its replicas, are wiped. [A later test](epochs-deafen-machines.md) found five faults in these rules.

**Limits**, by reading. Epochs go by the clock, so this rests on what a restore's revisions rest on: see [the slow clock](restore-with-a-slow-clock.md).
A machine without logs has no epoch until one restored machine has answered it. If it hears only machines that were left behind, and its own file names them, nothing tells it of the restore.

[The catalog](../the-catalog.md) has since replaced these rules with lineages.

# `recover` exited 1 though the shard served

**Found by** an independent tester, in 3 of 18 runs in which a machine returned during the command's wait.

**How it showed.** We paused the command while a change of stripes ended. It said that the ordering group had a leader, that no replica of either old stripe "holds any data", and advised a restore.

**Cause.** The command reads the catalog once, and may then wait for a minute. It judged the shard by stripes that had since been stopped.
A second way came up in a test of another fix: the shard elects a leader between the command's last look and its order, and the replica rightly refuses that.

**Fix.** After a failure the command reads the catalog again. If the shard's layout has changed, and a dry run by the new one finds nothing to recover, it succeeds. It never forces a log in that second look.
If its order fails and the shard has a healthy leader, it says that there is nothing to recover.

**Tests.** `TestRecoverSucceedsThoughAChangeOfStripesEndsMeanwhile` and `TestRecoverSucceedsIfALeaderIsElectedAsItChoosesALog`. The paused command exited 1 before the fix, and 0 after it.

**Cost.** A run that fails, or only plans, reads the catalog once more.

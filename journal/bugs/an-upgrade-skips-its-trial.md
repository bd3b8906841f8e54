# `restart --together` left out its trial

**Found by** an independent test of upgrades.

**How it showed.** With a new program that could not open its logs, the command stopped after one follower. Run again, it restarted the other
20 processes, and every shard was down. A first run did the same if one router had crashed since the install, or if a machine was down.

**Cause.** Any process of the new protocol counted as a trial that had passed. And if no follower could be spared, the search for one ended in success.

**Fix.** The command goes on only when it sees a replica that runs the new program with its log open. If one runs it with its log closed, it waits for that one, and takes no second.
If none can be spared it takes one of the least important shard, which the upgrade would pause a moment later anyway.

**Not chosen.** Refusing without `--force` when nothing can be spared. An operator with a machine down would add the flag and have no trial at all.

A lead from the same test also held: with the new program installed nowhere, the command exited 0. It now says to install it.

**Cost.** With a machine down, a failed trial leaves the least important shard down until a working program is installed.

**Tests.** `TestUpgradeFindsABadProgramBeforeItStopsTheLeases` and `TestUpgradeSaysThatTheProgramIsInstalledNowhere`.

**A slip of ours.** The test's first draft looked a router up on the wrong machine, got the pid 0, and so sent SIGKILL to its own process group.

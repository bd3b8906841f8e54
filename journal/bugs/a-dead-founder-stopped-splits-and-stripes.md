# A death as a split or a change of stripes began stopped it for good

**Found by** an independent tester. One machine died before the new group's first election. The split could never end, and so blocked every backup. New stripes never copied, and were never healed.

**Cause.** Founders wait for every member, since a silent one may hold writes. Healing leaves a group with no leader alone.

**Fix.** The catalog knows that a copying shard, or a stripe that has not taken over, holds only copies. If such a group lacks a machine and has had no leader for 3 s, the controller posts `/found-by-majority` to its replicas.
For 10 s they then treat a silent minority as if it had lost its disks. Only a replica that has run since its founding obeys, so none that takes part can have forgotten an entry. Healing then replaces the dead member as usual, or it copies the log when it returns.

**Options that were dropped,** all by reading:

- Healing could start the dead founder elsewhere under its old number. Three machines have no place for it, and the new machine would run nothing until the dead one had left all its other groups.
- `recover` ends the wait, but begins a new epoch, which the other stripes take for lost data.
- Founders could give up waiting by themselves. Two wiped machines with an old file would then outvote the one that has the keys.

**Two more causes** showed once the simulation's routers needed restarts. If a router's machine died as its restart was ordered, the `apply` failed, and no other router was restarted, so the stripes never switched.
An `apply` now goes on past a machine that is down. It then waited for ever for clients to find that router again, and now waits only for one that runs.

**Cost.** One new call on a replica's admin port, which an older build answers with 404. No format changes. Not measured.

**Tests.** `TestAChangeEndsWhicheverMachineFailsInWhicheverStep`, `TestASplitsShardGetsALeaderThoughAFounderIsDead` and `TestASplitEndsThoughAMachineDiedAsItBegan`.

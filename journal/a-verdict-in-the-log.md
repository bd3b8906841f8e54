# A verdict in the log

**Problem.** A comparison could end in only one act: rebuilding a replica, when all were up and a majority agreed. In every other case a replica that was known to differ went on answering, leading and sending snapshots.
And TTL leases were not compared at all, since they change without a revision, and the hashes were asked for at a revision.

**Decision.** The leader logs a checkpoint, asks for the hashes there, and logs a verdict that lists who may serve. `internal/replica/check.go` states the invariant.

| To compare leases | Verdict |
|---|---|
| A checkpoint entry, at which each store keeps a copy of its tree of leases | Taken. The copy is free, and on a stripe the entry runs in the directives' order, which an index does not |
| A running sum for each log index | A cost in every keep-alive, and a ring to keep. It would find a difference in a second, not in 30 minutes |
| Hashing whole snapshots | Replicas hold different history, and stripes different directives |

The checkpoint also fixes each replica's own revision, so a follower that is ahead now differs like any other. The separate test for that is deleted.

| To suspend a replica | Verdict |
|---|---|
| An entry | Taken. It is durable and ordered, and reaches a replica that was away before any later write |
| A call to each replica, and a file there | The one that was down never hears, and may be elected |
| No campaigns while suspended | With nobody backed there is then no leader, and so no checkpoint and no way out. So a suspended replica may hold Raft's leadership, serves nothing, and hands over as one does that routers cannot reach |

**What judging had to learn.** Each was found by walking through the next comparison after a verdict.

- A replica that is rebuilt from the trusted one is a copy, so the next comparison would be one against one, and stop the shard again. Those that were backed now stay so while they agree.
- If the dissenter goes down, a replica and its copy would be a majority with nobody against them. So independent replicas must outnumber all the rest, hashed or not.
- A learner that has yet to copy would turn two of three into two of four, and could then get no snapshot. Only voters count.
- Rebuilding by hand needs a snapshot, which nobody may send. `check --trust` replaces it.
- The outvoted replica used to compare for itself before it gave up its data. By then a flooded shard has compacted past the checkpoint. It now requires the verdict in its own state.

**Cost.** One against one now stops a shard that used to give answers, of which some were wrong. That includes three replicas of which one is a copy, for up to 45 minutes after a move.
A wrong hash would stop it too, so `TestComparisonsBesideFaultsAccuseNobody` matters more than it did, and `TestReplicasOfAnEarlierReleaseAreAlikeWhereverTheirSnapshotsEnd` looks for one after an upgrade. `check` needs a group that runs entries, so a stripe needs its ordering group.
At first a suspended leader answered the writes that it had already logged as timed out, and `TestAReplicaThatDiffersIsRebuiltUnderLoad` saw two fail. It now leaves them to the next leader, as a deposed one does.
The simulation has no replica that differs, so the verdict is tested only with real processes.

**Can a suspended replica lead beside a backed majority?** It could, in two ways, both found by reading. It handed over only to a peer that was well and that every router reached, so it stayed, serving nothing, while each backed one was sick or out of one router's reach.
And a leader that had to go, with no well successor, could choose it. Now a stranded leader takes any voter that is not stranded, and only a stranded one chooses another. That holds for a stripe without its ordering group too.
`TestAStrandedReplicaLeavesLeadershipToAnyOther` failed before. I also had `move-leader` refuse such a replica, first by that mark and then by the verdict. Both refused one that had just been rebuilt, since the verdict stands until the next comparison. So an operator may still name it, and it hands leadership back.

It can still win an election, and then holds the term for about 0.4 s. That is needed: its log may be the only one left that has a committed entry, and a replica that was away meets the verdict only by applying it.
Meanwhile it answers nobody, takes no write, sends no snapshot, logs no compaction, and begins no sweep.

**Still open.** A replica [serves until it is compared](bugs/a-differing-replica-serves.md).

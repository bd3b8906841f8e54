# Ending a watch that waits for a stripe

**Problem.** When all of a stripe's replicas die under load, some change has a revision and no living holder. A watch of a range may not skip it, so it delivered nothing,
with no error, while the other stripes went on storing writes. A shard with no leader is silent too, but there nothing is missed.

We read what clientv3 3.7.4 does with each ending:

| Ending | clientv3 | Verdict |
|---|---|---|
| Compacted | Gives the caller an error | Untrue. It also forces a list, which needs the dead stripe |
| The stream fails with any other `Unavailable` | Reconnects and resumes, silently | Changes nothing |
| The watch is canceled, with a reason | Closes the channel and drops the reason | Kept for a stream with other watches that does not require a leader, so that events do not end a watch of leases |
| **The stream fails with `no leader`** | Gives every caller on it the error, with or without `hasleader` | Kept. kube-apiserver gets the same from a shard with no leader, and the revision stays good |

**The time.** The 3 s of a leaderless shard would end watches whenever a stripe's replicas restart, and an apiserver may then list millions of events. So it is 30 s, counted for each watch from when
its router finds the stripe silent. A client that watches again at once waits another 30 s, so nothing spins.

**Not ended.** `grpc-proxy` swallows every ending but a compaction and never watches again, so its watches wait, and go on when the stripe returns.

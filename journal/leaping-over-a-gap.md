# A follower leaps over what it missed

**Problem.** A follower was away for 40 s of a flood of pods, and the leader stopped as it returned. No pod was written for 14 to 15 s, and for up to 26 s if the follower needed a snapshot.
[We had called that Raft's limit](bugs/a-failover-waits-for-a-backlog.md): a follower acknowledges an entry only after all earlier ones, and 1.8 GB take 15 s at 1 Gbit/s.

**Roofline.** That is the limit of the link, and not of the job. What the follower missed is on two disks already, or it would not be committed. A new write needs a second disk for *itself* alone.
So the least that the follower must receive and sync before the first new commit is one position: an index and a term.

| Option | Verdict |
|---|---|
| Compress the backlog, or apply it later | Values are packed or encrypted already, and an acknowledgement never waited for applying |
| Fetch it from two peers | Only one is up |
| A second log on the follower, for new entries | Votes, witnesses, seals and recovery would each need to look at two logs, and the leader to commit behind the library's back |
| Send the missed entries without their data | Raft sees no gap at all. But it needs the leader to have kept every entry, so it leaves the 26 s case |
| A snapshot without a state. The follower fills its memory from a peer, and then saves a snapshot of its own | The least change to the log. But the follower drops its old entries, so `recover` from it could lose hours, and a gap of 200 MB costs a snapshot of 24 GB |
| **A gap in the one log.** The library takes the leap for a snapshot. The log keeps its head, and the gap is filled on disk | Chosen |

`consensus/gap.go` has the invariant. Three choices kept it small.

- **A leap is offered only when the quorum needs that follower,** and it is 8 MiB behind. An ordinary restart catches up as before.
- **A replica with a gap never leads.** If its log is the longest, the election waits until it has filled the gap, which it does from any peer and with no leader. That is the old wait, after a third fault.
- **No gap had a change of members in it.** A follower that missed one caught up the old way, until [the leap carried the roster](bugs/a-failover-waits-for-a-missed-move.md).

## What it gained

Three stores in network namespaces with links of 1 Gbit/s, 30,000 pods of 14 KB that do not pack, and all on four shared cores. A follower was paused for 20 s of 1,800 updates a second, which is 0.5 GB.
The leader was paused 0.2 s after it woke. No pod was written for 0.5 s, of which the election takes 0.3.

At the first size, with 100,000 pods and 40 s of 2,300 updates a second, it was 0.6 s, in one run on 32 quiet cores. While the follower was paused, the updates' p99 was 32 ms,
so [the 2.7 s of an earlier run](a-follower-that-was-away.md) was probably its three full cores. The watch stopped for 1 s in that time.
Three more runs, of 2ece051f, gave 0.5, 0.5 and 0.6 s. With the follower paused, their p99 was 96, 18 and 16 ms, no update was refused, and the watch stopped for 0.8 to 1.0 s.

`TestFailoverNeedsAFollowerThatMissedAFlood`, whose follower has a disk of 4 MiB/s, took 10 s to serve again after missing 32 MiB. After 80 MiB it now takes 0.5 to 1.3 s, in ten runs.

## What went wrong on the way

- **Who holds the gap?** The leader first asked that a quorum of the *others* had told it so. With five replicas no leap was ever offered: followers do not talk to each other, so the new leader had never heard from the dead holders.
  Now a leader counts the holders, and every message passes the count on.
- **The leader's own haste.** On a follower's first answer the library sends 16 MiB, which a poor disk takes 4 s to sync, and a leap would queue behind that. So for its first 300 ms, until it commits, a new leader ignores a rejection from a follower that is far behind.
- **The simulation's usual faults made 18 leaps in 300 runs,** and no restart with a gap. `RunGaps` cuts off one minority as the last returns, and delays the filling. In 1,500 runs it made 655 leaps and 387 such restarts, and found one bug:
  after a snapshot had filled a gap and covered the whole log, a second leap asked for entries that the snapshot had replaced. With that fixed, 5,000 more runs passed.

## What it costs

- Until the gap is filled, new writes rest on a state that only one running replica has. If that replica's disk and the old leader's are both lost, `recover` keeps only what came before the gap. Before, the shard would have taken no writes in that time.
- The filling shares the link and the follower's disk with new entries, a megabyte at a time. In the run above the median update took 53 ms during those seconds, and 5 ms before the flood.

# A sick machine should cost almost nothing

**Problem.** A dead leader was replaced in 0.2 s, but one whose disk fell to 10 MiB/s kept leading: lease p99 1.3 to 2.5 s, a fifth of the flood, and status healthy. The stall rule looked for a follower
250 ms ahead, and a leader that waits for its own disk before it proposes more never lets one get that far. When the rule did fire, a separate placement loop sent leadership back 13 s later.

## The leader does not wait for its disk

Raft commits on any quorum, but the library hands an entry to the state only once the local disk has it.

| Option | Verdict |
|---|---|
| The library's synchronous mode, which applies unsynced entries | It allows one batch at a time, and puts heartbeats behind the disk |
| Tell the library early that entries are stable | It then reads them from storage, which would need a second cache |
| **Keep the unsynced tail, hand out its committed part, and trim the library's later job** | Chosen: 100 lines, for leaders only, and up to 32 MiB |

The simulation found the trap at once: a snapshot at the applied index let the log be truncated past entries that the library had yet to read, and it panicked. A snapshot now waits for the library.

## One policy

Every message says how old its sender's oldest disk and apply jobs are. The leader scores each voter, itself too, by how far its wait exceeds twice its peers'. Summing the excess gives one rule for a stop (ten ticks)
and for slowness (a second), where there were two. The cooldown is how long a *successor* must have been well, so placement cannot undo what sickness did, and needs no memory of who handed over to whom.

- A stall of every disk looked like the leader's own, since its followers' reports are older than its own figure. Its disk now counts only for as long as entries were applied without it.
- A leader that resigned for committing nothing won again, six times in a row: it had the longest log, and such a replica skips its turn. It now abstains for three timeouts.
- The first placement came after 30 s, longer than a drill, and three leaders on one store halved the flood. A shard that has just started now takes one second.
- Bulk shards ticked at 50 ms and waited 600 ms for a silent leader, for fear of starved processes. Timeouts have learnt from near misses since, so they now use 25 ms and 200 ms. The rig at 1.5 times the flood had no election from it.

## A cut between a router and the leader

| Option | Verdict |
|---|---|
| Relay through a follower | Works for any cut, but writes, reads, lists and feeds each need a relay, and deadlines are on the leader's clock |
| **Routers tell the replicas whom they cannot hear, and the policy avoids those** | Chosen. It adds one frame, and cannot flap: with no replica that all reach, nothing moves |

A replica that had just restarted was made leader and gave it up at once, on complaints from before routers had dialled it. A new leader now waits out such news. A cut that passes beacons but loses writes is noticed only when the link's pings give up, after 4 s.

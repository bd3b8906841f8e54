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

A replica that had just restarted was made leader and gave it up at once, on complaints from before routers had dialled it. A new leader now waits out such news. Routers that were starved of CPU moved leaders every few seconds, so one now complains of silence only if it has heard another replica since; we did not repeat the starved run. A cut that passes beacons but loses writes is noticed only when the link's pings give up, after 4 s.

## On separate machines

Three 8-core virtual stores, with the routers on a fourth and the drill on a fifth, under 55,000 events/s that live 45 s and 6,000 renewals/s. With no fault the lease p99 was 17 to 68 ms, so these machines cannot show the gate.
Each fault lasted 12 s, with the lease and event leaders put on one machine first. No run had a wrong answer or an undelivered write. Each cell is the share of the flood that was stored, and the lease p99.

| Build | Leader at 10 MiB/s | Leader at 400 IOPS | Follower at 10 MiB/s | Paused leader, gap |
|---|---|---|---|---|
| The first bucket | 92%, 70 ms † | 71%, 30 ms † | 78%, 585 ms † | 3.0 s |
| No limit for a slow follower | 98%, 102 ms † | 50%, 36 ms † | | 2.9 s |
| A spared disk is not held; the limit at a quarter | 43%, 104 ms | 40%, 56 ms | 31%, 26 ms | 223 ms |
| The same, with the limit at half | 100%, 56 ms | 100%, 17 ms | 99%, 92 ms | 208 ms |
| That again | 97%, 20 ms | 94%, 21 ms | 96%, 23 ms | |

† Over the fault and the 10 to 20 s after it.

Neither cause of the bad rows showed in any model. **The bucket remembered the cap.** After 12 s at 10 MiB/s it held that disk there for over a minute, so its event replica stayed behind, and the next fault, on another machine, found no healthy majority.
Shorter climbs failed the model of a cap with long stops, and skipping the measurement when the cap seemed known left low estimates in place for ever. What was missing is whether the lateness *mattered*. A critical replica now tells the bucket whether a late sync's
entries had been committed without it, and a disk that nobody waited for earns no longer climb. **The limit for a slow follower** then held the flood to the sick disk, which managed a quarter to a third of it.

With that limit at half, the targets are met. But `TestSlowFollowerDoesNotDelayAFailover`, whose follower manages a little under half, then failed 4 runs of 4, taking 21 to 26 s to serve, and at 0.4 it failed 6 of 6. No threshold serves
both: either a sick replica slows the flood, or a failover waits for it. **The limit stays at a quarter, so the third row is the product, and it misses the target of 90%.** The other choice is one constant, `leastFollowerShare`.

| Other faults | Runs |
|---|---|
| Routers cut from the leaders' machine | Gaps of 389, 384 and 367 ms for leases, and 399, 391 and 377 for events |
| Every disk at 20 MiB/s, in a new cluster | Bucket: 74% and 82 ms. Governor: 81% and 72 ms. One run each. Packing has brought this flood close to the cap, so the governor's floor no longer hurt, and **the bucket gained nothing here** |
| The same, beside expiry and snapshots | Bucket: 56% and 160 ms, then 43% and 91 ms. The governor was not run |
| 2% loss with 2% reordering, for 10 s | 98% and 93 ms. The first build had 1.6 s over that and the 6 s after, in two bad seconds with no election; we did not find why |
| Power cut to all, with programs started 1.3 s later, and 1 to 2 million events | Leases 4.0 and 2.8 s, events 5.6 and 5.8 s. A snapshot loaded at about 2 µs a key. Full size was not run, and would take several times as long |
| An emptied event replica | 22 s for a log of 3.7 million events and what came meanwhile, with the whole flood stored |

Restarts got no new mechanism. On a busy machine a replay ran at 2.2 µs of the applier's time an event, a quarter of all its CPU being page faults, so only stripes or more frequent snapshots would divide it. A normal shard now snapshots
after 2 GiB of log, not 5, since packed entries take longer to replay for each byte; we did not measure that.

## The manual's figures before all this

| The lease shard's leader | Longest gap | Slowest write | Failed writes |
|---|---|---|---|
| Is stopped | 25 ms | 29 ms | 0 |
| Is killed | 34 ms | 36 ms | 0 |
| Is paused | 249 ms | 258 ms | 0 |
| Is cut off from everything, or from its peers | 227 ms | 240 ms | 0 |
| Cannot send to its peers, or cannot hear them | 295 ms | 306 ms | 0 |
| Has a sync that hangs, or takes 1 s | 292 ms | 301 ms | 0 |
| Has a sync that fails | 42 ms | 45 ms | 0 |
| Stops applying | 289 ms | 298 ms | 0 |

Each is the worst of ten tries per fault, with commit e5228a5 on a quiet 8-core virtual machine. Three replicas and two routers ran on
loopback with default timings, under 6,000 compare-and-swaps/s from clientv3 and 2,000 events/s. Cuts are made by a
proxy. A gap is the time between two acknowledgements, so it includes any stall of the client itself. On a machine starved
of CPU, a failover can outlast the routers' wait, and then writes fail. To repeat it:

```sh
go -C conformance test ./faults -run '^$' -bench Failover -benchtime 10x
```

In two ten-minute floods, the lease shard held no election. The whole cluster and the full-size drill
(`--scale 1 --duration 10m --event-ttl 10s`) shared one 8-core machine, at a load average of about 50. The starved event shard
changed its leader two and five times, by handovers at least 29 s apart.

#### An event shard under a flood

| Fault | Gap in acknowledgements |
|---|---|
| The leader loses power, and a follower's disk is capped at 22 MiB/s | 0.6 s and 1.3 s in two runs |
| All three machines lose power for 2 s, holding 3.3 million events | 13 s, of which 9 s is the replay of the log |
| The leader is killed, paused or cut off † | 1.8 s at most |
| A follower is cut off, 7 s after the other woke from a pause † | 0.1 s |
| The leader loses power, 5 to 8 s after an emptied replica was proven † | 5.4 s and 9.0 s in two runs. A third took 20 s, with [a fault since fixed](independent-check.md#the-second-repeat) |
| All three lose power for 3 s, holding up to 0.8 million events that live 5 s † | 22 to 26 s in three runs |

Three 4-core virtual machines were offered 120,000 events/s, or † three of 8 cores 150,000, and `faultcheck` measured the gaps. After a loss of
all power, a shard is down until its quickest replica has loaded its snapshot and replayed the log since, so that time grows with both.
A leader that woke from a pause of 3 s caught up within 4 s. After one kill of three, the shard stored under a third of the flood for 17 s, while the killed replica replayed its log.

## At the full flood

Three 8-core stores, two 8-core clients with their routers, and one machine for the renewals: 150,000 events/s and 6,000 renewals/s, a new cluster for each run, and each cap for 15 s. The figures leave out a cap's first second.
No run had a wrong answer or an undelivered write.

| Capped | Share of the flood stored | Lease p99, ms |
|---|---|---|
| The event leader's disk, to 10 MiB/s | 98, 100, 99% | 15, 17, 13 |
| The lease leader's | 97, 95, 96% | 24, 39, 14 |
| The third machine's | 100, 100, 100% | 24, 12, 16 |
| Every disk, to 20 MiB/s | 23, 26, 25% | 65, 69, 72 |

**The conflict with the failover test was mostly the load's.** At 55,000/s a disk of 10 MiB/s takes over a quarter of the flood and is waited for. At the full flood it takes a sixth, and is not. Between those the trade-off stands, and no threshold removes it:
a failover needs the third replica's acknowledgement, which Raft gives only at the end of its whole backlog. The way out is a replica that acknowledges the log's tail without holding its middle. That changes what a vote and a lost disk mean, so it was not built.

Two faults showed on the way.

- **The limit went on and off.** A run whose renewals had failed to start left the capped follower 24% of the flood. The limit engaged at a quarter and let go at a quarter, every 2.5 s, which cost a third of the flood and made no failover quicker. In another run
  it did so once, as the cap began. Our first fix asked that the follower had been behind for the whole second measured, which does nothing for a lasting 24%. It now engages at a third and lets go at a quarter, and `TestSlowFollowerDoesNotDelayAFailover` passed 12 of 12, in 0.8 to 1.0 s.
- **A new term sent every feed to the leader for 2 s.** Followers are unhealthy for a moment then, and the router held that against them.

A paused event leader left gaps of 245, 252 and 254 ms. Three runs of an earlier build that day gave 232, 336 and 646 ms, the last two while another store's syncs took 8 to 180 ms.

**An emptied replica**, with the stores' links held to 125 MB/s, was 320 to 420 MB behind and caught up in 7.5, 7.5 and 9.0 s, while 94 to 98% of the flood was stored. It gained 46 to 55 MB/s, which is 52 to 68% of what its link had spare, so **the target of 80% is missed**.
It applied about 350,000 events a second, which is also the speed of a replay, so its applier may be the limit. Before one follower relayed to the other, the leader's link was the limit, and the gain was 64 to 77% of what that had spare.

**Not solved.** When a cap on every disk is lifted, the bucket can go on holding the flood to it: one run began at 22,000 events/s, 20 s after the last one's cap had ended. And about half of the later runs had two stalls of 30 to 200 ms
in the renewals' first four seconds, before any fault, during which nothing reached the leader. Builds from before and after they began both showed them, so we suspect that machine's fresh memory. One run's p99 over its whole length was 132 ms for it.

# Dozing stripes

**Problem.** Sixteen idle stripes took 0.54 cores, and 256 took 7.5. A profile had no hot spot: 35 to 40% was Go's scheduler, and the rest followed packets.
A leader made four probes a second, each a commit and a report, beside five heartbeats and its beacons. Each replica also had six chores on timers of their own.

## Options

| Option | Verdict |
|---|---|
| One process for a machine's stripes | It gains nothing where a machine has one stripe, which is how large clusters are planned. Not built |
| Stop beating altogether, and let machines vouch for their groups | Health here means committing, and an idle stripe must still hear of ended leases. Not built |
| Lengthen five timeouts while idle | [Rejected before](packets-for-each-pair.md), since each depends on the others |
| **Make a tick five times longer** | Every timer in consensus counts ticks, so their proportions hold with no change to any |

`internal/replica/consensus/doze.go` has the rule. A stripe dozes after 10 s with no call, if its shard has four or more and is not critical. Any call wakes all its replicas within a round trip, and a write does not wait for that.
Beacons and reports say that the next will be late, so routers and the ordering group allow a second more. Chores now share one wake-up, and a dozing leader beats at that moment.

**The price.** A leader that falls silent in a doze is replaced after about 2 s, where it took 0.35. One whose process dies is still replaced at once.
The first read after a doze waits for one probe, so that a serializable read is no staler than before.

## What it gains

Each figure is one run of `scripts/wide-drill.sh`, and counts the routers and the ordering group too.

| Idle | Cores before | After | Packets/s before | After |
|---|--:|--:|--:|--:|
| 16 stripes and 2 routers, on four cores of a busy machine | 0.61 | 0.19 | 3,260 | 1,650 |
| 256 stripes and 8 routers, on 32 cores, before the last fix below | 7.5 | 3.4 | | 34,500 |

In the first row, a stripe's replica went from 8.8 thousandths of a core to 2.3. It still takes about 10 MiB.

## What went wrong

- I aligned the leader's beat by moving its ticks back in time. Two beats could then fall within a millisecond, and the leader resigned for want of answers. It now shortens its ticks, never below the usual length.
- A router's housekeeper, on its slower tick, took a second-old beacon for a leader that owed it an answer. Its roll calls woke each stripe 2 s after it had dozed, and the first measurement showed no gain.
- A stripe doubted the ordering leader in the same way, and stayed connected to that group's followers. Ending that took the first row from 0.27 cores to 0.19.

The simulation saw none of these, since it has its own timers. It does rouse each replica, pause the leader and begin faults in a doze, and 500 seeds of each pass.

## On a disk that is not ample

Later, 48 idle stripes were found to take 30 millicores each. Four and eight took about 5 for their three replicas, so the doze worked. Twenty took 24, and their leaders said that they dozed.

We first suspected that `status`, or the routers, kept waking them. An execution trace showed every replica waking each 100 ms, and a commit each 300. Twenty stripes' replicas on one disk leave none of them ample room,
and a replica then looks at its disk ten times a second, tells its peers, and sends its digest. Each look also gave the leader the chance to probe.

A dozing group writes nothing, so it now looks once a second, and at once when it wakes. This is `keyspace up` with 20 stripes and four routers, in millicores, over eleven and five spans of 5 s in one run each:

| | The stripes' replicas | The ordering group | Routers |
|---|--:|--:|--:|
| Before | 441 to 576 | 104 to 139 | 76 to 111 |
| After | 106 to 126 | 63 to 67 | 93 to 98 |

The second row was timed before the look at waking was added, which an idle stripe never takes.
So a stripe's three replicas take 5.7, and its share of the ordering group about 2 more. What is left is about 35 wake-ups a second in each replica, at 45 µs each, for one heartbeat, probe, digest and ping on each connection.

## A silent leader

Nobody is harmed by a missing leader until somebody calls. So what must be quick is the time from a call to its answer, and that needs no quicker beats.

A dozing leader that is called sends a beacon at once. A router that gets none within 100 ms now dials the followers and calls them, for a read as for a write.
A follower that is woken so tells its leader, as before, and now counts the silence from then, and not from when the next slow beat was due.

With all four leaders of a dozing shard paused, and one run each on a busy machine, `etcdctl` took, in ms, of which about 20 are its start:

| | Bulk: get; put | Normal: get; put |
|---|---|---|
| Before | 758; 512 | 457; 689 |
| After | 384; 347 | 427; 439 |

The script paused them at about the same moment of the beat each time, so the old build's worst, of 2 s for a get, did not show. The simulation tries six moments, and each is within the 450 ms of an idle shard.

## What is left of the cost

In one later run of 16 stripes on a busy machine, a stripe's three replicas took 8.7 millicores, where the aim is 5, and its share of the ordering group 3.7.
A trace of one dozing leader's system calls shows about 200 in each second, nearly all in one burst of 12 ms. There is no hot spot, and each part keeps a promise:
a probe's commit and report, a ping on each of eight connections, a digest for each peer, three files of certificates and two of the cluster read again, the log's files opened to see that they still exist, and four looks at the disk's room.
Slower beats would halve it, but the ordering group's state allows a dozing stripe exactly one second more, and old logs must replay by that rule.
Aligning all processes' beats by the wall clock would let the reports share one commit. It was not tried, since every stripe of a machine would then wake at once beside the lease replica.

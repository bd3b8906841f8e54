# Scaling out

Partitions, placement and leader balancing had never run beyond one machine. The aims: nothing grows with the square of the cluster, an idle
replica costs under 1% of a core and 30 MB, writes grow linearly to 2,000,000/s, and the lease promise holds through faults.
[The figures](#the-runs-with-partitions) are at the end. This has how we got them, and [two-failovers-a-minute.md](two-failovers-a-minute.md) how the faults came to pass at full size.

## Routers times replicas

A unified router held a connection to every replica and heard four beacons a second from each. With 100 such routers and 3,000 replicas, that is
300,000 connections and 1.2 million beacons a second while idle.

| Option | Verdict |
|---|---|
| Slower beacons to idle routers | Not built: the connections and their pings stay |
| Connect only to leaders | Not built: a router learns of a new leader from the followers, so failover would slow |
| Connect to a partition on first use, and hang up after an idle minute | Chosen (763b516). To the waking request it looks like a leader change, which the client already handles |

The first two unified routers stay connected, since they audit TTL leases in every shard. That is linear. A cluster with the default lanes is unchanged.

This does nothing for a flood that really goes from every router to every partition. We measured that too: 586,000 events/s on 78 machines, against
1,453,000 when each partition is reached through its own port. The offered rates differed (1.5 and 3.9 million), and both were well above what was stored.
So the drill got `--partition`, which picks namespaces that hash to one partition. It spreads load evenly over partitions, which real namespaces would not.

## An idle replica

48 replicas on one busy machine, 8 s of scheduler time. Event replicas:

| Variant | Follower | Leader | Context switches/s |
|---|---|---|---|
| As it is | 1.78% | 2.06% | 400 |
| One probe a second in place of four, and no ping on a connection that has just written | 1.45% | 1.60% | 360 |
| That, and GOMAXPROCS=1 | 1.00% | 1.11% | 250 |

Another run of the first variant gave 1.43% and 1.61%, so the second is within the noise. The cost is being woken: 20 ticks and 10 heartbeats a second, each
of which wakes several of the runtime's threads. We concluded that getting under 1% needed slower failover, and left it. That was wrong: only an idle shard's failover has to change.

| Option | Verdict |
|---|---|
| A quiescent group with no heartbeats | Not built: followers would need some other way to notice a paused leader |
| Each replica slows its own ticks once it has seen no write | Not built: a follower that is replaying old writes would run fast under a leader that runs slow, and every timeout, health included, would stretch |
| **The leader beats every eighth tick once it has had no write for a second, and says so in its messages** | Chosen (a2b1806) |

Both ends count silence from when the next beat is due, so a late beat has the same margin as under load. Ticks are not dropped: a replica sleeps through
them and makes them up before its next step, so health is still judged in real time, and the simulation runs the same timers. The first write ends it. A killed
leader is noticed as quickly as before, and a paused idle one up to 150 ms later (300 ms in a bulk shard).

Four clusters of 24 replicas side by side on a busy machine, 10 s, in percent of a core:

| Variant | Event follower, leader | Lease follower, leader | The default shard's leader | An event follower's wake-ups/s |
|---|---|---|---|---|
| Before | 1.09, 1.22 | 1.70, 1.98 | 2.14 | 421 |
| Slow beats | 0.50, 0.55 | 0.62, 0.71 | 0.87 | 183 |
| And half the probes | 0.44, 0.47 | 0.58, 0.60 | 0.85 | 165 |
| Slow beats, and all of a process's links pinging together | 0.41, 0.46 | 0.54, 0.66 | 0.78 | 141 |

Neither extra was kept. Fewer probes make TTL leases expire later, and a router with 3,000 links would ping them in one burst. The default shard's leader
also answers each unified router five times a second about ended TTL leases.

## `status` said that everything was down

With 2,999 stand-ins that answer at once, `status` was right in plaintext. With TLS it showed 2,980 of them as down, in 1,023 lines: its own handshakes took
4 s of CPU, and all their 0.6 s timers had started together. It now asks 64 at a time for each core, and caps the rows of dead shards (cde5351).

## A returning follower deposed the lease leader

The first fault run had a lease p99 of 586 ms, with every renewal stored. The logs showed three elections for one lost leader. The two others came 0.2 to
0.4 s after a follower returned, once from a power loss and once from a cut. The leader reads up to 16 MiB of log for it in one step, under the lock that
heartbeats need, and queues it all on a slow network. We did not find out which of the two did the harm, since one change cures both: a critical shard now has
1 MiB in flight (87ddd0d). One machine never showed it.

The same test then had elections only for lost leaders, and a p99 of 109 ms. That is still a miss. This time the cut did take the leader, so there were two
silent failovers in 60 s, and each delays about 0.5% of that minute's renewals by over 100 ms. We did not run it again. Reading the log outside the lock would
be the better fix, and would help the other classes, which still have 16 MiB.

## What else missed in the first round

- Ten flooded replicas beside a lease replica on two cores: p99 155 ms. A guess, not tested: ten processes at niceness 10 together weigh as much as one at 0.
- A million agents: 148 ms with the nodes shard on the same machines, 23 ms without. Leases and node statuses had the same median, 50.7 ms, with CPU at 53% or
  less, which points at a queue in one machine's network. The second run also had a newer build. A third, to check the 1 MiB window, missed its start time.
- Three machines: 133 ms with the routers on the stores, 19 ms with them beside the clients, again on a newer build. We first blamed the watcher's lag on the drill's
  1 MiB stream window. With its router on loopback it still got only 67,000 events/s, so the router's feed is a limit too. Compressing or pipelining that is the next step.
  The drill's window has since been widened, and these runs were not repeated.
- 2,000,000/s and 1,000 machines. Of 206 machines that we asked for, 164 started, after six minutes. That made 172, and there was no time to ask again.

## Our own mistakes

Four runs were lost to start times that came before the objects were stored: a million nodes take over two minutes, and etcd needs over a minute for the
full-size drill's. In two of them etcd got the flood with no agents, and one stored 13,660 events/s.

# The second round

The three-machine runs above stored 138,678 events/s with the routers beside the clients and 119,923 with them on the stores, against etcd's 5,475. The one watcher
of all events fell 36 s and 47 s behind. docs/performance.md has what replaced them.

## The machines that we did not get

We planned 300 one-core stores with ten replicas each, at about 170 core-hours. Requests for 18 and 35 machines gave 11 and 21, and two later ones, for 76 and 60, gave none.
So this round ran on 17 stores, each loaded as one of 78 would be. It says nothing new about what happens only in a large cluster, except for 3,002 idle replicas.

A drill for each of 1,000 partitions would have cost more cores than the store, so one drill now floods several (5fdd78b).

## Failover was the whole miss

With 17 stores of ten replicas the fault run gave 114 ms, much as 78 had. Most seconds had a p99 of 35 to 80 ms, and a failover's had 389 ms. Two of those in a
minute put 2 × 290 / 60,000 of the renewals over 100 ms, which is 1% before anything else goes wrong. No isolation could have cured that.

| Option | Verdict |
|---|---|
| Change the order of succession, or the zones | No use: the first in turn was alive both times |
| A shorter tick for critical shards | Not built: it shortens the limits on health and stalls too, and idle replicas would wake more |
| **A critical shard gives up on silence after 200 ms, not 300** | Chosen (325d1f3). The wait had just been made to grow with recent delays, which made a lower floor safe to try |

The next run gave 82 ms, and did not count: leadership had returned to the first replica 0.2 s before the cut, so there was only one failover. With the faults moved clear of that
timer there were two again, and the p99 was 56 ms, with a slowest write of 264 ms. The build had also gained fewer packets for each lease entry, so not all of the gain is the timeout's.
No run had a needless election. One came near: as the cut was made, all four followers gave up on a live leader, and two heard it again before they campaigned.

## Small virtual machines

On one core, with no flood at all, a lease leader with four followers used up its machine's quota: a quarter of its time was withheld, and the p99 was 60 to 145 ms.
On two it was 32 ms, and in a flood that machine handled 13,000 packets a second and lost a sixth of its time. No priority inside the machine helps with that, so from 50 machines on placement gives critical replicas whole machines (13891a3).
That rule has run only in tests, since our runs were smaller, and were meant to share.

Tried, one run each, and not committed:

| Variant | Machines | Result |
|---|---|---|
| A bulk leader waits 27 ms between small entries | 7 of one core, ten replicas each | 32,061 events/s against 32,367 |
| A router gathers a bulk shard's writes for 27 ms, or 50 | The same | 33,079 and 32,975 |
| The same 27 ms, with data on the machines' own disks in place of a loop device | The same | 45,336 against 42,286 |
| The lease leader waits 4 ms between entries | 17 of two cores | Lease p99 17 ms against 37 when calm, and 51 against 58 in the flood |

We expected much of the first two. But a saturated machine was already down to about 40 entries a second for each replica, so there was nothing left to gather. The last
would add up to 4 ms on machines that have cores to spare, and the promise does not need it.

The loop device, which is what lets a machine lose unsynced writes, cost a quarter of the throughput. After that only the machines that were to lose power used it.
The first round's rates may have paid that cost, so the rise from 18,600 to 23,000 events/s for each machine is not all the code's.

Ten flooded replicas beside a lease replica gave 51, 183 and 58 ms on aae58d5, 720d2ab and 13891a3 (the last with the shorter timeout). We did not find out whether the second was its build, the first with network pacing,
or its machines. A million agents beside the nodes shard went from 148 ms to 15 ms, with nothing changed for their sake that we can point to.

## 3,002 real replicas

The first try put 170 to 200 on each two-core machine, which saturated them, and `status` showed 5 to 13% as down. Spread by cores, all answered. They were 31 MB each,
since every process read the cluster file twice and kept both copies; one copy saved 2.5 MB (b6f9536).

## More mistakes of ours

Five runs were lost to a script that stopped the last cluster only if its program was named `keyspace`. The old processes went on in deleted directories, and we first
blamed the variant under test. One more missed its start time.

# The third round

This time every machine that we asked for started: 175 in two minutes, and 355 in under four.

## Which large run

| Option | Core-hours a minute | Verdict |
|---|---|---|
| 1,000 one-core machines | 17 | Ten minutes to start would have been half of what we had, with no second try |
| 300 two-core stores of ten replicas | 13 | Our generators could not saturate it, so it would say nothing about growth |
| **126 two-core stores of three replicas** | 8 | Run twice. It settles both rates, and leaves enough to fix what it finds |
| **300 one-core stores of ten replicas** | 9 | Run once, after a model at a tenth of the size, which gave the base for growth |

The first run on 126 stored 2,584,150 events/s, and the second, with bulk leaders off the lease machines, 2,565,491. Placement would give the lease replicas machines of their
own at these sizes, so we pinned a full share of event replicas beside them. Nothing in the product needed changing for 1,000 partitions: all had leaders within 8 s of the start.

## Our mistakes, again

- The objects took from 70 to 133 s to store, by machine. We allowed 127 s on the largest cluster, and two of four agent drills missed the start. A start time that is
  fixed before the loading is the weak point of drills across machines. The second run used the objects that were there.
- We gave ten replicas 480 MiB each on 4 GiB machines, and then ran three floods into them. At about 150 MB each the machines were full, so a flooded replica needs some
  160 MB beyond its data. The default budget would have been about 130 MiB. The kernel killed two replicas, 8 and 13 s after the load ended, and they restarted.
- One final read then failed after 83 s, and the drill did not say which. We suspect a quiet tenant's count, which spans all 1,000 partitions. The drill now gives the read and its error.

## Left open

- When the zone returned to the one-core stores, events fell from 1,400,000/s to 375,000 in one run and 979,000 in the other. A third of all replicas were catching up, and we did not look further.
- `split` still restarts routers. Reloading their tables in place would have to end calls that were routed by the old one, which is what the restart proves.

## The runs with partitions

Partitions have since given way to [stripes](stripes.md). These were one run each, on virtual machines as in docs/sizing.md. The largest had 355 machines, and 300 were stores.

Each partition gets an equal share of the flood on its own port, for 15 or 20 s. Five store machines also hold one of the lease replicas, on the same disk.
Those have 2 cores in every row. 60,000 agents renew, or 600 for each store machine in the rows marked †.

| Build | Store machines | Cores | Replicas on each | Events stored and delivered per second | For each machine | Lease write p99 |
|---|---|---|---|---|---|---|
| b6f9536 | 6 † | 2 | 3 | 138,891 | 23,100 | 35 ms |
| | 17 † | 2 | 3 | 395,409 | 23,300 | 47 ms |
| 7810f7e | 126 | 2 | 3 | **2,565,491** | 20,400 | 51 ms |
| 13891a3 | 17 | 2 | 10 | 284,600 | 16,700 | 58 ms |
| 7810f7e | 30 | 1 | 10 | 189,812 | 6,300 | **102 ms** |
| 890649d | 300 | 1 | 10 | 1,817,991 | 6,100 | 72 ms |
| About 0c81935 | 78 † | 2 | 3 | 1,452,680 | 18,600 | 46 ms |
| | 78, through 62 unified ports † | 2 | 3 | 586,416 | 7,500 | 67 ms |

- Growth is 88% of linear from 6 machines to 126, and 96% from 30 to 300. The 126 stored 97% of the 2,650,000 offered, so they may hold more. The others were saturated.
- The limit is the store machines' CPU, over half of which goes to the kernel, for syncs and packets. Fewer, larger partitions store more, since each
  replica syncs and sends its own small batches. On the saturated one-core machines, events reached their watchers with a p99 of 8 to 11 s.
- Every renewal was stored. The run on 30 missed the promise's 100 ms through two stalls of the lease shard, and no run held the stricter gate of 25 ms.
- Clients that send a namespace to its partition's port get over twice as much as through unified ports. A unified router sends to every
  partition, so its batches are small, and it copies each TTL lease into every partition that uses it.

### Faults under a flood

60,000 agents renew and watch their pods, three 8-core machines hold 4 million objects, and 1,500,000 events/s are offered for 60 s. Meanwhile 5% of all machines
lose power for 15 s, the lease leader's among them. Later one of the three zones is cut off for 15 s, with the new lease leader. The stores are as above.

| Build | Store machines | Lose power | Partitions without a quorum | Events stored per second | Longest gaps in renewals | Lease write p99 | The drill |
|---|---|---|---|---|---|---|---|
| 7810f7e | 126 | 9 | 6 of 126 | 1,454,673 | 220 and 298 ms | 58 ms | Passed |
| 890649d | 300, first run | 18 | 46 of 1,000 | 1,283,471 | 993 and 264 ms | **381 ms** | **Failed** |
| | 300, second run | 18 | 46 of 1,000 | 1,411,899 | 229 and 267 ms | 76 ms | **Failed**: one final read |

Every renewal was stored, and no node was declared dead.

- **Two silent losses of the lease leader in a minute leave little room.** Each puts about 0.3% of that minute's renewals over 100 ms.
- **In the first run on 300**, the cut took most of a second to reach every machine. A router that cannot reach a leader which still has its quorum
  [can only wait](../docs/guarantees.md#failures). Half of the agents had also missed the start, and sent nothing.
- **The second** used the same cluster and its objects, and its agents watched 120,000 new pods. The event budgets had been set higher than the machines' memory,
  which was full after the run, and two event replicas were killed for it. One of the drill's final reads then got no answer. The others all matched.
- When the zone returned, the one-core machines stored from a quarter to four fifths of the flood for the 6 s that were left of it.

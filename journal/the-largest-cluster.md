# The largest cluster, on separate machines

## The question

The target is 120,000 nodes and 2.4 million pods of 8 to 12 KB among 10 million objects, with 150,000 Events a second and a job of 100,000 pods a minute at once, and 32 apiservers that each watch everything.
It has never run. One machine of 32 cores cannot run it: the job alone is 18,700 pod writes a second, which is 12 GB/s of watch events for 32 apiservers with previous values, and the rig's clients are full at a fifth of that.

**What breaks first at that size, on 15 stores?** The smallest cluster that can say has those 15, and 16 machines with two apiservers each, all of 8 cores.

## What the drill lacked

Drills on several machines each watched only their own objects. Sixteen of them would have asked a sixteenth of the fan-out of the store, and the run would have proved little.
Drills that share a start time now share the beginning of their names, and their apiservers watch that. A flag for the shared name was the other option, but it could be forgotten.

## The first runs, of 828c2e1f

The machines were virtual, with TLS and real syncs. Their traffic passes through a tunnel that took one to one and a half cores of each, and their hosts withheld up to 35% of their time.
`plan` chose nine stripes of events and three of pods. Each row is one run.

| Run | Events stored/s | Event write p50; p99 | Lease p99 | Pod delivery p99 |
|---|--:|---|--:|--:|
| 30 s, with one pod for each node and no other objects | All 150,000 | 118 ms; 247 ms | 51 ms | **26 s** |
| 200 s at full size, with 16 apiservers and faults | 140,000 to 166,000 in every seventh second | Lost | Lost | Lost |

In the second run a store was destroyed after 52 s, its zone was cut off from 127 to 152 s, and the apiservers listed again from 160 s.
**I lost its reports:** they were too large to fetch, and I had released the machines before I looked. The progress lines of every seventh second show no failed renewal and no wrong answer.
Three records of calls that ran beside it, on leases, pods and events, kept every promise. Filling the store with 10 million objects took about a minute.

What broke:

1. **A replica worked out each change again for each router.** Followers of the pod stripes spent 65% of three cores on unpacking two values and finding their difference. The lease leader spent a quarter of its time compressing the same changes 32 times.
   The rig has four routers of a lane, so it never showed.
2. **The apiservers' lists of 24 GB took minutes,** on machines that were mostly idle. After 270 s only three of the sixteen drills had ended.
3. **Healing moved stripes onto the lease replicas' machines,** which cut the leases' budget from 3.2 GiB to 1.0. It did make every group whole with no command, through the cut of the zone.
4. **A get took 57 ms at the median, and a swap 60,** with a third of every machine idle.

I had expected memory or snapshots to fail first. A pod stripe's replica held at most 6.2 GB when I looked, and saved its snapshot of 2.7 GB in 4 to 23 s.

## The second runs, of 9efde47a

By then replicas sent packed values as they hold them, and striped lists read ahead. These hosts were noisier: a bare round trip to a store had a p99 of 14 to 362 ms during the flood.

With 32 apiservers, pod watches were still 16 to 18 s late in three runs of 23 s. A feed had one read of 2 MB under way at each stripe, so round trips bounded it.
With 10 MB, three drills that I looked at were 6 to 10 s late, but the p99 of all was 21 s. The feeds then need 2 GB/s from nine machines, which I think is more than these can send.

One run of 270 s was at full size, with that change and 16 apiservers. A store was destroyed at 34 s, its zone was cut off from 64 to 89 s, and the apiservers listed again from 150 s.

| | |
|---|---|
| Renewals | All 3,336,000 stored, p99 53 ms. The bare round trip's was 30 |
| Events | 149,000 a second, p99 442 ms |
| Pod writes | 98.5% stored, p99 561 ms |
| Pod watches | **p99 62 s.** Nine had to list again, and one had not caught up 30 s after its end, which the drill counts as a broken promise |
| The apiservers' lists | **Up to 213 s,** and 153 began again |
| Healing | Every group was whole 2 minutes after `heal_after`, with nothing moved to a lease machine. A snapshot of 2.1 GB took 69 s to send |
| Records of calls | Clean on leases and events. **On pods, one watch fell behind during the zone's cut, and was told "compacted"** |

No answer was wrong. The lists began again because the pods' history shrank from 7 GiB to about 1, under a budget of 25. I did not confirm why.
The likely cause is the disks, of 24 GB where the manual asks for 90: a shard gives up history when one of its disks is tight, and healing had just put a second pod stripe on one machine.

## With edits, at 8f0827d1 and b250d5cf

Replicas then sent a pod's new value as edits of the one that a router holds. In two runs with 32 apiservers, most were still 11 to 22 s late.
The routers' metrics showed why, and that my guess about the links had been at best half right. Each watch began 160 ms behind, found that history gone from the router, and never got back to the feed.

With that fixed, one run of 48 s filled the clients' machines, whose hosts withheld up to 44%. The one that lost nothing had a pod p99 of 1.8 s, two had 18 s, and thirteen had not caught up 16 s after the end.
**So the target of 1 s is missed, and the next run needs a machine for each apiserver.**

One of these runs reported 1,914 wrong answers, which were my own doing. My script emptied the store for the next run at second 39, and two late drills read their keys back at second 47.

## With a machine for each apiserver

The question: **when no client is short of CPU, are pod watches under 1 s late for ten minutes, and what cuts the pods' history?** It takes the 15 stores and 32 clients.

A first run of 15a67c4c lasted 130 s, with no fault, and the apiservers listed again at 60 s. I released the machines when 19 of the 32 drills had ended, so the figures are theirs. No machine was short of CPU.

| | Before the lists | The whole run |
|---|--:|--:|
| Lease p99; that of a bare round trip to its leader's machine | 37 ms; 21 ms | **224 ms**; 569 ms |
| Event write p99 | 389 ms | 332 ms |
| An apiserver's pod watch, p99 | **3.5 to 10 s** | 5 to 8 s, after its list |
| Its lists | | **154 to 164 s,** begun again twice |

- **Pod watches keep up once they are on the feed.** All their delay came from the job's first five seconds, in which they got 1,000 to 3,000 of 17,000 changes a second.
- **The lists broke the lease promise.** The plan had put a follower of the default shard beside the lease leader, and it sent lists at 445 MB/s.
  Pacing did not stop it. Each of its connections keeps 2 MB/s and three segments in flight, and takes a queue that outlasts its own cuts for another's. With 32 routers, each is right.

| Option | Why not, or why |
|---|---|
| One rate for all of a machine's lists | It would cure the cause, but only these machines show the fault, and a control loop cannot be tuned in two runs |
| The plan keeps every other shard off the lease machines | It puts node statuses beside the flood, leaves a third of the memory unused, and does nothing for smaller clusters |
| Lists avoid every machine with a lease replica | One replica of the default shard would have sent them all |
| **Lists avoid the machine that leads the leases, and their own shard's leader takes that share** | As many links carry them as before. The lease leader has a majority without its two busiest followers |

Replicas learn of that machine through memory that they share, so the rule follows a failover. That memory had been shared only by replicas on one file system, though the manual advises a disk of their own for leases.

## Ten minutes, at 2008c99f

This run had 18 stores, so that the plan gave pods four stripes: 24 GB of disk holds little history of three. A store was destroyed at 150 s. Another zone, with the lease leader and both ordering leaders, was cut off from 360 to 390 s.
All 32 apiservers listed again at 440 s. **The drill passed, and the three records of calls were clean.**

| Seconds | Events stored/s | Lease p99 | Pod write p99 |
|---|--:|--:|--:|
| 25 to 145 | All 150,000 | 31 ms | 161 ms |
| The store is dead | All | 29 ms | 176 ms |
| Healing | 149,980 | 34 ms | 207 ms |
| The zone is cut off | 147,600 | 50 ms | 401 ms, and **a sixth were refused** |
| The lists | 149,900 | 32 ms | 1.8 s |
| The whole run | 149,750 | 36 ms, with all 7,296,000 stored | 901 ms |

Keeping lists off the lease leader's machine took the lease p99 during them from over 224 ms to 32. Three targets were missed:

1. **Pod watches.** Sixteen apiservers had a p99 under 1 s, fourteen had 1 to 4.6 s, and two had 20 and 51 s. The hosts of those two withheld 24 and 50% when I looked, though a third at 26% kept up. Three watches had to list again.
2. **The lists took 244 to 308 s,** and began again eight times each. Healing had put two pod stripes on one disk, so the shard kept only 31 to 48 s of history, as its log now says. The lists therefore ended only once the job had.
   We thought of letting a list hold its revision, but its watch would then be told "compacted". Five minutes of this job need about 35 GB of disk for each stripe.
3. **A pod stripe took 214 s to heal,** where the stripes of events took 20. So the zone's cut found it with two voters, and stopped it for 30 s.
   Its snapshot of 3.3 GB went at 28 MB/s, since it gave way like a list. The new replica then saved five snapshots of its own while it was still behind. Both have been changed since.

## Once more

One machine's links do not jitter, so it cannot say **whether the pod stripe now heals before the zone is cut, and what the faster snapshot costs the watches.** The same run can.

With the code of 29497ab6, the snapshot took 45 s, and the stripe was whole about 70 s after `heal_after`. The zone's cut then stopped no shard.
The drill passed again, and the three records were clean. These hosts withheld 20 cores from the clients, against 12 before.

| | 2008c99f | 29497ab6 |
|---|--:|--:|
| Events stored/s; p99 | 149,750; 354 ms | 149,830; 283 ms |
| Lease p99; that of its delivery | 36 ms; 52 ms | 42 ms; 120 ms |
| Pod writes stored | 97.6% | 99.3% |
| Apiservers whose pod watch had a p99 under 1 s; the worst | 16; 51 s | 11; 19 s |
| The lists | 244 to 308 s | 251 to 287 s |

The best watches' p99 rose from 0.4 to 0.8 s. One run on other hosts cannot say whether the snapshot did that.

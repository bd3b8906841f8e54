# Waiting only while CPU is short

## The problem

A striped shard saved commits and packets by waiting, and every wait grew with the width, whatever the load: 4 ms of gathering for each stripe, a pace of 0.8 ms for each router and 0.4 for each stripe,
0.5 ms between entries for each stripe past 16, the ordering group's gathering, and the merged feed's. At full size an Event spent 58 ms in them, beside a log write of 1 ms, on stores that were half idle.

Those waits are what took 99 one-core stores from 342,000 events a second to 527,000 ([packets for each pair](packets-for-each-pair.md)), so they cannot just go.

## The options

| What decides the wait | For | Against |
|---|---|---|
| The width alone, as before | No measuring | The delay is paid on idle machines too |
| Nothing: the next entry leaves when the last is ordered | The least delay | Full machines then spend their cores on commits |
| How far commits take longer than their least | It sees any shortage, of packets too | Queues form only at 70 to 80% busy, so a flood would always push the machine there, beside Leases. The least time is unknown in a long overload. Not built |
| The process's own CPU time | One system call | It misses what packets cost, other stripes on the machine, and a host that withholds cores. On the one-core stores a full machine's leader used a third of it |
| **How busy the machine's cores are** | It sees all of those, and an operator can see it too | It misses a container's quota, and a network that runs short while cores are idle |

`internal/wire/cpuload` reads `/proc/stat` five times a second, for the cores that the process may use, and only while somebody asks. Under 50% busy there is no shortage, and from 75% a full one, at which every wait is what it was.
The figure rises at once and falls over about a second. Until it is measured it counts as full, since an idle time may end with a flood.

Each machine decides for itself:

| Who is short | What it does |
|---|---|
| A stripe's leader | Gathers longer, and gives routers a pace by their number |
| A router | Keeps a pace by the number of stripes, and gathers its rounds and merged pages |
| The ordering leader | Gathers longer, and past 16 stripes gives them a pace, in the grant that it already sent them. Stripes used to work that out from their number |

For what the cores do not show, a pace is never under half of the time that commits lately take, up to the full pace. Two entries at most await their order, so slow commits also make larger ones.
A replica's pushes to many routers are four times closer while it has CPU to spare.

**A wrong guess.** I expected these timers to explain a striped pod watch's 106 ms. The normal class has none of them at three stripes and two routers, and [gets that pass other keys' writes](gets-by-key.md#what-had-to-change) had already taken most of that figure away.
Nor did they rule a flood with gets any more: since gets by key, each get ended its stripe's gathering within 4 ms. So with the first change alone, 24 stripes took as much CPU as before, 19.9 cores against 19.2.

## What the ordering leader does

A profile with 24 stripes and 32 routers had no hot spot: 44% was system calls, 11% Go's scheduler and 4% applying. So its cost is its packets.

| Grows with | Work | Now |
|---|---|---|
| Routers | Four beacons and a ping a second. Permits, only while lists run | The same. Past eight routers, followers push the frontier |
| Stripes | A report for each entry | Paced while it is short of CPU |
| Their product, up to a limit for each stripe | A question for each batch of gets, and a round with its own followers for most of those | Shared, as below |

With six stripes it answered 4,200 such questions a second, beside 1,600 reports. These changes landed together:

- In a flood, a stripe asks when the entry that its gets wait for has committed. The question then travels beside the report, and the report's commit confirms the ordering leader for it.
- While CPU is short, gets gather for half as much longer as writes do.
- In other classes, a stripe asks its followers once for each question to the ordering group. Routers no longer ask them too, and a get's stamp leaves with its answer.

Only timing changes. Each question still begins after its get did.

## Measured

32 AMD EPYC cores that ran nothing else, with the builds in turn. Before is b198b54d. Both had a few lines that noted each stage's time. No answer was wrong.

`scripts/wide-drill.sh`, with 12 cores for routers and four for each of three stores. **One run each.** Times are of a write with its get, in ms.

| | Median; p99 | Cores in all | The ordering leader | Packets a second |
|---|---|--:|--:|--:|
| 6 stripes, 28 routers, 20,000 a second with no gets, as the gateway writes | 30.8; 51 | 4.8 | 0.22 | 56,000 |
| After | **11.4;** 41 | 6.3 | 0.31 | 79,000 |
| The same, 10,000 a second with gets | 12.8; 32 | 9.8 | 1.27 | 166,000 |
| After | 14.6; 39 | 7.9 | **0.56** | 128,000 |
| 24 stripes, 32 routers, 20,000 a second with gets, on busy stores | 40; 176 | 18.8 | 1.07 | 291,000 |
| After | 48; 156 | 16.1 | **0.51** | 218,000 |

So idle machines now spend 30% more CPU for a third of the delay. With gets, the ordering leader does half the work, and a write takes 14 to 19% longer.

`keyspace drill rig --scenario events-and-leases --shard events:stripes=3 --duration 5s` stored all 150,000 a second in each run. An event took 91 and 81 µs of CPU before, the first with 2.4 cores withheld, and 74 and 76 after.

### A pod's write, to its watchers

`keyspace drill rig --scenario pod-job --pod-rate 6667 --duration 11s --clientv3 --shard pods:stripes=3`, three runs each. The aim is a p99 of 40 ms.

| | p99 to watchers of all | That of the first second | Of a later second, the median of 14 | Cores withheld |
|---|---|---|---|---|
| Before | 668; 32; 50 | 696; 47; 125 | 131; 29; 31 | 4.6; 0.1; 0.2 |
| After | **61; 38; 68** | 139; 81; 290 | 28; 29; 35 | 0.1; 0.2; 1.2 |

**The aim was met in one run of three, and the builds cannot be told apart.** The store took 13.2 to 13.8 cores, against 13.7 to 14.5. This is the second run after, in ms:

| Stage | Median | p99 | The floor, and how it is counted |
|---|--:|--:|---|
| The get at its stripe, with the question to the ordering group | 2.1 | 6 | 0.6: that question, on idle stores |
| Gathering at the stripe, for a batch's first write | 1.8 | 6 | 0 |
| The stripe's commit | 1.7 | 5 | 1.1: the ordering group's commit, which has few bytes |
| The report: 1.5 of gathering, 1.1 of commit, and a round trip | 2.8 | 6 | 1.3 |
| Running the entry | 0.3 | | 0.3 |
| The rest of the two calls: clientv3, the router and their queues | about 4.6 | | 0.7: two calls to an idle store |
| **The write** | **13.3** | **28** | **4** |
| From its answer to the watchers: the push, up to 4 ms of gathering, and eight watchers' 20 KB | about 4.5 | | 1: as measured on [idle cores](pushing-changes.md#what-it-gains) |
| **In all** | **18** | **29 in a later second** | **5** |

The stages' medians come from different samples, and the two that say "about" are what is left over.

## What stands in the way

1. **The job's first second decides the pod watch's p99.** I did not find what it costs on a quiet machine. In runs on four cores the job began within half a second of the handovers that spread a new cluster's leaders, and before any stripe had a dictionary.
   Routers also hold no previous values in that second. Note each stage's time in it, and play the job on a cluster that has run for a minute.
2. **A stripe's packets with each router.** At 24 stripes and 32 routers a pair carries 26 events a second, so nothing batches, and an event takes 11 packets. Stripes' leaders and routers have 13 of the 16 cores.
   That is also what filled the one-core stores' leaders while their followers were 60 to 80% idle, so I expect no gain on 99 of them, and did not run that. Followers that took a share of the routers' connections and forwarded in batches would use those cores.
3. **The ordering leader still answers 1.7 questions for each report.** A report could be the question, if its answer said that no range delete had a reservation. That needs a flag each way.

## The thresholds came down

With 120,000 nodes on [separate machines](where-the-time-goes.md#120000-nodes-and-32-apiservers), the two stores that led most stripes sent over 60,000 packets a second. That filled the one thread of their tunnels while a third of their cores were idle, so they waited only about two thirds as long as before.
The shortage now begins at 35% busy, and is full from 60%. The figures above are of the earlier 50 and 75%.

# Where six cores go

**Problem.** Under [stock clients with pods](calling-as-an-apiserver.md), six cores had stored 31,000, 32,600 and 57,500 events a second, where the drill's `six-cores` stored 97,600.
We wanted a baseline, and the cause of both gaps. No default changed.

**Method.** The store is f84e26c8, or etcd 3.7.4, with TLS and real syncs. The generator is 0bdcaae2. The machine is a virtual one of 32 AMD EPYC cores, with nothing else on it, on a shared host.
Each load ran three times, in turn with the others, with seeds 1 to 3 and a flood of 10 s. Figures are in the order of their runs. No answer was wrong in any run.
There were two sittings, an hour apart, each on a fresh machine. Rows marked † are of the second.

```sh
DRILL_FLAGS='--duration 10s' STORES='old/keyspace etcd' scripts/compare-drill.sh stock-six stock-twelve stock-ordinary lossy-routers sick-apiserver
```

## The baseline

| Load | Store | Thousands stored a second | Median, ms | p99, ms | Store's cores | Lease p99, ms |
|---|---|---|---|---|---|---|
| `stock-six`, offered 60,000 | Keyspace | 21.4, 31.4, 27.2 | 1,229, 934, 1,065 | 1,868, 1,139, 1,384 | 5.3, 5.3, 5.3 | **16.2, 13.6, 15.4** |
| | etcd† | 0.9, 1.0, 1.2 | 5,833, 5,276, 5,374 | 9,568, 10,420, 8,651 | 5.9, 5.9, 5.9 | **3,178, 2,228, 4,522** |
| `stock-twelve`, offered 75,000 | Keyspace | 74.1, 74.7, 74.7 | 75, 48, 50 | 239, 112, 133 | 9.4, 9.4, 9.4 | **12.9, 12.5, 16.9** |
| | etcd† | 1.6, 1.7, 2.1 | 5,374, 5,145, 4,817 | 7,668, 8,159, 7,897 | 11.4, 11.5, 11.4 | **1,237, 1,204, 1,188** |
| `stock-ordinary`, offered 2,200 | Keyspace | All | 7.7, 7.5, 7.0 | 15.3, 14.1, 14.7 | 3.8, 3.7, 3.8 | 5.3, 4.9, 5.5 |
| | etcd | All | 17.3, 16.1, 21.6 | 44, 40, 54 | 5.1, 5.1, 5.3 | **23, 21, 29** |

etcd is one cluster of three for all resources. The lease gate of 10 ms held only for Keyspace in the ordinary load, where it took 72 to 75% of etcd's CPU. So neither flood's figure counts as a headline. In `stock-six` most of an event's time is the apiserver's queue. Its get took 81 to 103 ms at the median, and its write 61 to 82.

| A get and swap, on the rig | Store | Median, ms | p99, ms |
|---|---|---|---|
| `lossy-routers` | Keyspace | 26, 22.5, 25 | 110, 105, 111 |
| | etcd | 4.6, 4.9, 4.4 | 9.4, 10.7, 10.9 |
| That with disks in memory (`--disk 2048`)† | etcd | 4.0, 3.7, 3.8 | 8.8, 6.9, 9.2 |
| That with `--loss 0`† | Keyspace | 6.8, 6.9, 7.1 | 15.7, 14.9, 15.6 |
| `sick-apiserver`, the healthy one | Keyspace | 27.5, 26.4, 31.2 | 124, 338, 197 |
| | etcd | 4.2, 3.8, 4.7 | 15.5, 9.7, 12.2 |
| That on four stripes (`--shard pods:stripes=4`)† | Keyspace | 132, 127, 161 | 877, 1,147, 1,376 |
| The sick one, without stripes | Keyspace | 214, 205, 196 | 1,499, 1,647, 1,458 |
| | etcd | 1,212, 1,925, 1,409 | 4,620, 6,062, 3,801 |

The scenario's target of 2.4 ms is etcd's median under the other generator. Here etcd itself takes 3.7 to 4.9, and we did not find why. So judge a design against etcd on the same rig.

## From the drill's own load to the stock one

Each row adds one thing to the row above, on six cores. All are offered more than they can store: 100,000 a second, or 60,000 with pods.

| Load | Thousands stored a second | Event shard's cores | All others' | µs an event |
|---|---|---|---|---|
| `six-cores`: two writers, renewals with one watcher | 82.8, 86.1, 73.4 | 3.9, 4.0, 4.0 | 1.4, 1.4, 1.5 | 47, 47, 54 |
| Eight writers, which all watch the Leases and nodes, and 200 node statuses a second | 57.4, 51.4, 49.3 | 3.2, 3.2, 3.1 | 2.1, 2.2, 2.3 | 55, 62, 64 |
| clientv3 | 38.1, 43.9, (17.4) | 2.8, 3.0, (1.9) | 2.4, 2.3, (2.3) | 73, 69, (114) |
| 600 seats, and waiting for grants | 45.7, 53.8, 41.3 | 2.8, 3.0, 2.7 | 2.3, 2.2, 2.3 | 61, 56, 65 |
| 1,000 pod writes and 200 consistent reads a second: `stock-six` | 21.4, 31.4, 27.2 | 1.7, 1.8, 1.7 | 3.6, 3.5, 3.6 | 79, 57, 63 |
| That, but with the drill's own client, no seats and no waiting | 25.2, 30.3, 15.7 | 1.8, 2.0, 1.6 | 3.5, 3.3, 3.7 | 73, 65, 101 |

The host withheld seven cores from the run in brackets, and 0.8 or less from every other.

**The gap is not the client's.** The last row has the drill's own cheap client and no bounds, and stores no more. We had expected that an apiserver's few calls in flight, and its wait for grants, were the cause.
They *raise* the rate, by a fifth, since the store then refuses next to nothing. Without them it refused 550,000 to 610,000 calls in those two runs.

**The flood gets what the other shards leave.** Its processes have the lowest priority, which is what keeps the leases alive. In `stock-six` the six cores go like this:

| | Cores | For | Each |
|---|---|---|---|
| The lease shard and its routers | 1.5 to 1.6 | 6,000 renewals a second, with nine watchers | 260 µs |
| Pods, nodes and their routers | 2.0 | 1,200 writes a second, with nine watchers, and 200 consistent reads | 1,700 µs a write |
| Idle, or in interrupts | 0.7 | | |
| Events | 1.7 to 1.8 | | 57 to 79 µs |

So the median falls from 82,800 to 27,200 by two factors: the flood has 2.3 times fewer cores, and an event costs 1.3 times as much. One pod write costs as much as 27 events.
At 60 µs, 60,000 events need 3.6 cores. Even at 30 µs they need all 1.8 that are left, with no slack.

## Why runs differ

We did not see 57,500. Nine runs of `stock-six` stored 21,400 to 31,400, so the spread that we can explain is 1.5 times, and the one reported was 1.9.

We suspected two states in the store, one with large batches and one with small. The runs show no sign of that. The flood had 1.5 to 1.8 cores in all nine, and what varied was the cost of an event.
So beside six of them, ten times a second and on the store's cores, a probe timed two fixed jobs by its own CPU clock: compressing 60 KB, and touching 1 MiB of new memory.

| Run† | Thousands stored a second | µs an event | Compressing, µs | New memory, µs | Cores withheld |
|---|--:|--:|--:|--:|--:|
| The machine's first | 22.0 | 79 | 1,672 | **3,026** | 0 |
| Second | 29.4 | 60 | 1,702 | 1,498 | 0 |
| Third | 23.5 | 66 | 1,714 | 1,128 | 0.2 |
| Fourth | 22.1 | 70 | 1,710 | 1,096 | 0.5 |
| Fifth | 28.3 | 61 | 1,718 | 1,119 | 0 |
| Sixth | 27.0 | 63 | 1,736 | 1,159 | 0 |

- **Memory that the virtual machine has never used.** The first run of the other sitting also took 79 µs, and stored 21,400. Over the 54 seconds that were probed, an event's cost has a correlation of 0.69 with that of new memory, and -0.02 with compressing.
  The first run probably supplies most of that. Presumably the host backs each page at its first touch. A flood grows all the time, so it pays, and the other shards hardly do.
- **Cores that the host withholds.** The two other slow runs are the two in which it withheld any.
- **The flood takes all of any change,** since the other shards' load is fixed. On eight cores it stored 47,100, 42,700 and 47,100†: a third more cores gave 1.8 times the six runs' median of 25,300.

These are correlations in few runs, and we did not vary the memory on purpose. They fit the report, whose two slow runs came before its quick one, if it lists them in order. That machine was also about a fifth quicker at `six-cores`, and we do not have its mix of pods.
To compare builds, play one flood first and throw it away, and drop any run with cores withheld. That is a much stricter rule than the one core that `conformance/measuring.md` allows.

## Two trials

Each changes a line or two of f84e26c8, to see what a real change could gain. Neither is kept. All rows are of the second sitting.

- **No recalls.** In `Proposer.ReadAfterWrites`, `n.Read(done)` replaces `p.readAfterRecall(n, calls, now, done)`. A read then confirms the quorum, and waits for no router. That breaks the promise that a read settles
  timed-out writes, which these loads do not try. So it shows about the most that [settling by key](what-a-get-settles.md) could gain in latency.
- **Longer gathering.** The normal class gathers for 10 ms or 64 writes, not 2 ms or 16, and its feed for 10 ms, not 4.

| | f84e26c8 | No recalls | Longer gathering |
|---|---|---|---|
| `lossy-routers`: median, ms | 22.5 to 26 | 4.5, 4.0, 4.0 | |
| Its p99 | 105 to 111 | 109, 39, 11 | |
| `sick-apiserver`: the healthy median, ms | 26 to 31 | 3.6, 3.4, 3.0 | |
| Its p99 | 124 to 338 | 9.3, 51, 7.4 | |
| `stock-ordinary`: median, ms | 7.0 to 7.7 | 6.0, 6.0, 5.5 | |
| Its cores | 3.7 to 3.8 | 3.9, 3.9, 3.8 | |
| `stock-six`: thousands a second | 21.4 to 31.4 | 28.1, 32.4, 32.2 | 31.3, 32.1, 36.4 |
| Cores of pods, nodes and their routers | 1.9 to 2.0 | 2.1, 2.0, 2.1 | 1.7, 1.7, 1.7 |

The column for f84e26c8 is of the first sitting, but for `stock-six`, which has all nine runs. In the run with a p99 of 51 ms, the disk's syncs had one of 20.

**Recalls are the whole of the medians' delay under loss.** Without them both medians are as good as etcd's, or better. The p99 of `lossy-routers` still missed etcd's in two runs of three, and we did not find why.
About 1% of calls lose a packet of their own there, so the p99 may just fall on either side of TCP's wait to send again.

**Recalls are not the CPU's problem.** Without them the get of `stock-six` took half as long, and its write a third longer. The rate is at the top of the old range, and the ordinary load costs the same.

**Gathering alone gains little.** It freed 0.3 cores, all in the replicas. The routers of pods and nodes took 0.9 as before. Each pod write there also has a get, and a read ends a batch's gathering.

## What we would do

1. **Settle by key,** for the loads with loss. Expect no CPU from it, unless gets that need no round also stop ending batches.
2. **Cut the other shards' 3.6 cores before the cost of an event.** To store 60,000 with a tenth to spare, they must fall to about 2.0, with an event at 48 µs, or to 2.7 with one at 35.
   Their routers take 1.5 cores for 7,200 writes and 65,000 deliveries a second, so profile delivery to many watchers first. We have no profile of this load yet.
3. **For the ordinary load, cut commits and wake-ups.** There an event costs 830 µs, thirteen times a flood's, and the lease shard takes 1.2 to 1.4 cores for 600 renewals a second, nearly as much as for 6,000.
   Two fifths of etcd's CPU is 2.1 cores, and those two shards alone take 3.1 to 3.3. A lone write never waits to be gathered, so we expect that most renewals there have a commit each. We did not count them.
4. **Find the lease p99 of 12 to 17 ms.** It is as bad on twelve cores, of which 2.6 are idle, as on six. With one watcher and no pods it was 9 to 10. Until it is under 10, no figure from these floods counts.

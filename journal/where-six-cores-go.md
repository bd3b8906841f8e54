# Where six cores go

**Problem.** Under [stock clients with pods](calling-as-an-apiserver.md), six cores had stored 31,000, 32,600 and 57,500 events a second, where the drill's `six-cores` stored 97,600.
We wanted a baseline, and the cause of both gaps. No default changed.

**Method.** The store is f84e26c8, or etcd 3.7.4, with TLS and real syncs. The generator is 0bdcaae2. The machine is a virtual one of 32 AMD EPYC cores, with nothing else on it, on a shared host.
Each load ran three times, in turn with the others, with seeds 1 to 3 and a flood of 10 s. Figures are in the order of their runs. No answer was wrong in any run.

```sh
DRILL_FLAGS='--duration 10s' STORES='old/keyspace etcd' scripts/compare-drill.sh stock-six stock-twelve stock-ordinary lossy-routers sick-apiserver
```

## The baseline

| Load | Store | Thousands stored a second | Median, ms | p99, ms | Store's cores | Lease p99, ms |
|---|---|---|---|---|---|---|
| `stock-six`, offered 60,000 | Keyspace | 21.4, 31.4, 27.2 | 1,229, 934, 1,065 | 1,868, 1,139, 1,384 | 5.3, 5.3, 5.3 | **16.2, 13.6, 15.4** |
| `stock-twelve`, offered 75,000 | Keyspace | 74.1, 74.7, 74.7 | 75, 48, 50 | 239, 112, 133 | 9.4, 9.4, 9.4 | **12.9, 12.5, 16.9** |
| `stock-ordinary`, offered 2,200 | Keyspace | All | 7.7, 7.5, 7.0 | 15.3, 14.1, 14.7 | 3.8, 3.7, 3.8 | 5.3, 4.9, 5.5 |
| | etcd | All | 17.3, 16.1, 21.6 | 44, 40, 54 | 5.1, 5.1, 5.3 | **23, 21, 29** |

The lease gate of 10 ms held only in the ordinary load, so the first two rows do not count as headlines. In `stock-six` most of an event's time is the apiserver's queue. Its get took 81 to 103 ms at the median, and its write 61 to 82.

| A get and swap, on the rig | Store | Median, ms | p99, ms |
|---|---|---|---|
| `lossy-routers` | Keyspace | 26, 22.5, 25 | 110, 105, 111 |
| | etcd | 4.6, 4.9, 4.4 | 9.4, 10.7, 10.9 |
| `sick-apiserver`, the healthy one | Keyspace | 27.5, 26.4, 31.2 | 124, 338, 197 |
| | etcd | 4.2, 3.8, 4.7 | 15.5, 9.7, 12.2 |
| The sick one | Keyspace | 214, 205, 196 | 1,499, 1,647, 1,458 |
| | etcd | 1,212, 1,925, 1,409 | 4,620, 6,062, 3,801 |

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

# The job, and the one number that measures it

**Problem.** A bad rollout on a 60,000-node cluster emits 150,000 events/s. If the 6,000 lease renewals/s wait
behind them for 40 s, healthy nodes are declared dead and the outage spreads. We needed a headline number that
cannot be won by cheating on either side of that.

**How we knew.** Measured before any code was written: etcd 3.7.4 on three 8-core virtual machines 2 ms apart,
offered 6,000 leases/s and 150,000 events/s, one 40 s run each.

| Layout | Lease success | Lease p99 | Events stored/s | Quiet tenant's success |
|---|---|---|---|---|
| One etcd | 10% | 5 s (the deadline) | 10,800 | 11% |
| Events in a second etcd on the same machines | 99.4% | 811 ms | 7,500 | 9% |

Splitting by resource, the usual advice, helps and is not enough: the two etcds still share cores and a disk.

**Options.**

| Headline | Why not |
|---|---|
| Lease p99 under a flood (the first choice) | etcd on cores of its own reaches 17 ms too, and a store that refuses every event wins outright |
| Peak writes/s | Says nothing of isolation, and an event that no watcher receives is of no use |
| **Events stored on a quorum and delivered to a watcher per second, on fixed cores, while the lease gate holds** | Chosen |

The lease gate is 99.99% success, no dead node, and a p99 of 10 ms on one machine or 25 ms across machines, for
the write and for its delivery. Users are promised 99.9% and 100 ms; the difference is slack.

## The baseline

Later versions are measured against the tag `first-working`, commit `11023be6be337e57a0fa8901708443aa7c63c6c5`: the first on which the full drill
passed. With the store on 24 cores it stored and delivered 139,449 events/s with the gate holding, beside 10,560
stored by one etcd, which declared 49,533 nodes dead (one run each).

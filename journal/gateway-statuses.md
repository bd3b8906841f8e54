# A flood that is not Events

## The problem

A pod that crashes also has its status written, and the gateway passed those writes unchanged. We saw what that means only when the drill's nodes began to post statuses:
500 a second filled an apiserver on two cores, and the lease p99 was 5.9 s with no flood of Events at all. The gate of Events had fallen to its least seats, which could not help.

Direct writes were not safe either. They need fresh answers from an apiserver, and without those the gateway forwards everything to the apiserver that is too busy to give them.

## Options

| Option | Verdict |
|---|---|
| Leave it to the apiserver's fair queues | Those are what failed in the rows below |
| Put statuses in the gate of Events | Not built. That gate refuses after about 70 ms, and a status is worth more than an Event |
| A gate for every other call of a node | Not built. A pod shard that is down would then hold up tokens and certificates |
| **A gate for nodes' writes of `status`** | Chosen. They wait for up to 5 s, and may add 20 ms to Leases where Events may add 4, so Events give way first |

One run each, in turn, of `keyspace-gateway drill --nodes 2000 --flood 10s --post-every 2s`. The apiserver and gateway shared two cores of a busy machine, so 1,000 statuses a second are more than they can take.

| | Renewals that failed | Lease p99 | Quiet p99 | Events stored/s | Statuses stored |
|---|--:|--:|--:|--:|--:|
| Forwarding | 533 of 3,219 | 10 s | 10 s | 10 | 13,023 |
| Forwarding, with the gate | 0 | 264 ms | 2.1 s | 119 | 13,335 |
| Direct | 0 | 6.0 s | 10 s | 2,633 | 16,100 |
| Direct, with the gate | 0 | 48 ms | 240 ms | 4,922 | 16,000 |

The gate costs statuses no rate, but they now do the waiting: with direct writes their median went from 1.1 to 2.5 s, and 211 timed out.
Forwarding on two cores still breaks the promise of 100 ms. A flood of nodes' gets, or of anything that does not come from nodes, still passes unchanged.

Statuses and nodes' other small calls now also travel [with no goroutine](gateway-loops.md). At 500 statuses a second that took the gateway from 0.26 to 0.24 cores, which is within the noise.

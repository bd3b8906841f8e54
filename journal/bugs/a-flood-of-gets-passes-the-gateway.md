# A flood of gets passes the gateway

**Found by** a review of the journal. We then reproduced it, with 40 nodes that each kept 25 gets under way, and 30 that wrote their Leases through a gateway that forwards.

**Cause.** Only Events, nodes' statuses and arriving nodes had gates.

**Fix.** One more gate takes everything else, but for known callers' writes of Leases, nodes' reads of them, and `/readyz`. Only the Leases' delay takes its seats away.
Its turns go by the callers' paces alone, since any caller could make up namespaces. `TestOtherCallsWaitInTurn` shows it.

**Cost.** About a fifth of the flood's gets. These are two runs each, with everything on four cores of a busy machine, so they show only the order of size:

| | Lease p50 | Lease p99 | Gets in 25 s |
|---|--:|--:|--:|
| 22ef8551 | 432; 472 ms | 1,238; 1,098 ms | 63,568; 63,438 |
| With the gate | 18; 16 ms | 44; 60 ms | 50,154; 51,299 |

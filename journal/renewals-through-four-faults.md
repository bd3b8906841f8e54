# Renewals through four faults

**Problem.** A bad router, a machine that vanishes, a lost stripe and a follower that was away had each been fixed and tested alone. They had met a real control plane in a flood only once, and a router that is cut off by a packet filter never had.

**Method.** Three store machines in network namespaces had two stripes of events. kube-apiserver 1.34.3 served 500 nodes that renew as kubelets do. The node controller had a grace of 20 s, which is half the usual.
A client wrote 4,000 events a second to the store. All that shared four cores with other tests, so the flood is small and the times are no benchmark. The build was 828c2e1f, and each row is three runs.

| Routers | Faults, one after another | Nodes marked not ready | Calls that failed | The slowest call | A node's longest silence |
|---|---|---|---|---|---|
| On the stores | The lease router with the apiserver's watch freezes. Then the other's machine is cut off from its peers, though not from the apiserver | 0 | 55, 80 and 74 of 3,530 | 3.2, 4.0, 4.0 s | 13 s |
| Beside the apiserver | The lease leader's machine vanishes. It is back after 40 s, and a second later the new leader's vanishes. Then a stripe is out of reach for 22 s | 0 | 0 of 7,480 | 740, 388, 317 ms | 10 s, which is the interval |

The controller kept its leadership, and the apiserver never listed Leases again. No list of events passed while the stripe was away, and one did within 1 s of its return.
In the first row the slowest call took 4 s, where clients should leave a bad router within 2 s. Those were [calls that the cut-off router had taken](leaving-a-bad-router.md#the-calls-that-it-had-taken). With that fixed, the slowest took 1.7, 1.1 and 1.6 s, on three cores.
More calls failed, 113, 88 and 115 of about 3,600, and we did not find out why. A node's longest silence was 12 s, and none was marked.

## Three faults without a flood

| Fault | Outcome of three runs |
|---|---|
| The lease leader's machine vanishes, with routers beside the apiserver | None of 1,499 renewals failed. The slowest took 172, 179 and 372 ms. With routers on the stores, [the stall of 10 s](routers-beside-the-apiservers.md) is still a known issue, and was not run again |
| 30,000 pods that fill 35% of their shard are rewritten as ciphertext | None was refused |
| Twelve stores lose power, and one with a lease replica stays dead | Two shards waited, and `status` named `keyspace vouch`. One such command brought both back in 6.1 s |

One more run on those twelve cut a zone off, and killed and paused the ordering group's leader. No renewal failed, and the slowest took 30 ms. When all twelve lost power for 2 s, renewals paused for 3.5 s.

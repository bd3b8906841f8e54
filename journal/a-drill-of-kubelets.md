# A drill of kubelets

**Problem.** Every headline was taken at the store, and said 44 times etcd. Kubelets never reach the store: their Leases and Events meet inside kube-apiserver.
We had no way to see what a node sees, and so nothing to tune a gateway against.

## Choices

| Question | Chosen | Instead of, and why not |
|---|---|---|
| The nodes' client | client-go, with a certificate and a connection for each node | A client on raw frames, as [the store's drill](drill.md) has. It would be cheaper, but the gateway must work for client-go, and 15,000 such nodes took only 3.2 to 3.8 of their 10 cores |
| After a 429 | The node waits out Retry-After, and sends one Event at a time | An open loop. It is harsher than any kubelet, and it costs a bare apiserver more than a gateway, so it would flatter us. `--impatient` drops the wait |
| The quiet namespace | Its Events come from any node, beside that node's flood | Quiet nodes. Those would pass by fairness among nodes alone, and say nothing of fairness among namespaces |
| Telling which write a read shows | Each patch has a `count` that no other write of that Event has | Comparing final counts. That misses a refused patch which was applied and then overtaken |
| Whether a node's watch is alive | An administrator annotates ten Nodes a second, and each kubelet must see its own | Opening the watches and no more. A proxy that buffered them for ever would pass |
| Where it lives | `keyspace-gateway drill` | `keyspace drill`, which would link Kubernetes' libraries into every replica |
| Starting the store | Its command line alone | Calling the supervisor. The command line lets one generator time any release |

## The baseline

15,000 nodes offer 37,500 Events a second for 25 s. One kube-apiserver 1.34.3 has 14 cores, which the gateway shares, the store 8 and the nodes 10, of an idle AMD EPYC virtual machine.
The three ran in turn, three times, with the generator of 7e4620d. No answer was wrong, and every renewal succeeded.

| | Stored/s | Lease p99, ms | Quiet p99 |
|---|---|---|---|
| Split etcd 3.7.4 | 3,293, 3,330, 3,867 | 958, 1,114, 946 | 13 to 15% timed out at 10 s |
| 5fccd61 | 4,662, 4,401, 4,884 | 905, 709, 647 | 12 to 13% timed out at 10 s |
| The first forwarding gateway, untuned | 2,514, 2,712, 2,661 | 145, 220, 256 | 104, 205, 251 ms |

So with no gateway we were 1.4 times split etcd, and broke our own promise. The apiserver used 13.7 of its 14 cores, and the store 3.9 of its 8.

## What went wrong

**Leases seemed to reach their watcher 1.3 to 8 s late,** in every one of those runs, and more were delivered than had been stored. The watch had been opened with no version, just before the measurement,
so it began with 15,000 objects and was still behind when the measurement began. It now lists first, as an informer does.

**All nodes share one process,** so they pause together for its collector, which real ones do not. Their renewals left 9 to 38 ms late at the 99th percentile, and once 183 ms. That counts against the system, since time runs
from when a renewal was due. The report prints it beside the p99.

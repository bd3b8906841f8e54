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

## The headline

The load is the baseline's, and the generator, the gateway and its store are of 97349db8. That is before 9dcf3384 changed when a direct Event gives up its seat. The five ran in turn, three times, and no run is left out.
The first three have the baseline's cores. With `--direct events,leases` the store has 6, the apiserver and gateway 11, and the nodes 15. The last also has `--events 15000`.
Every renewal was stored, no node was marked as not ready, no answer was wrong, and every stored Event was delivered in the end.

Times are in ms, and bold breaks the promise. "Sent late" is the p99 of the nodes' own delay in sending a renewal. Node updates are an administrator's, and pass no gateway.
"Withheld" is the steal time of the whole run, in core-seconds, over the run's seconds.

| | Run | Stored/s | Delivered/s | Lease p50 | Lease p99 | Quiet p99 | Node update p99 | Sent late | Cores: apiserver, gateway, store, nodes | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|
| Split etcd | 1 | 2,400 | 2,434 | 75.3 | **2,654** | 10 s; 19% failed | 700 | 274 | 10.6, none, 4.7, 4.2 | 123 in 84 |
| | 2 | 3,354 | 3,334 | 21.5 | **999** | 10 s; 14% failed | 233 | 3.7 | 12.6, none, 5.7, 3.3 | 17 in 82 |
| | 3 | 3,981 | 3,963 | 13.8 | **717** | 10 s; 13% failed | 270 | 3.0 | 12.3, none, 5.8, 3.4 | 0 in 82 |
| 5fccd61 | 1 | 4,770 | 4,773 | 13.1 | **684** | 10 s; 11% failed | 172 | 4.1 | 13.7, none, 3.9, 4.0 | 27 in 55 |
| | 2 | 4,884 | 4,884 | 11.8 | **598** | 10 s; 11% failed | 161 | 2.4 | 13.8, none, 4.0, 3.9 | 2 in 54 |
| | 3 | 5,351 | 5,359 | 11.1 | **549** | 10 s; 10% failed | 144 | 4.0 | 13.7, none, 4.2, 4.0 | 0 in 53 |
| Forwarding | 1 | 3,598 | 3,597 | 7.9 | 82.9 | 83.5 | 17.0 | 4.0 | 10.3, 2.4, 5.7, 4.1 | 4 in 52 |
| | 2 | 3,032 | 3,032 | 9.3 | 81.4 | 72.2 | 23.4 | 4.5 | 9.7, 2.3, 5.2, 3.9 | 52 in 51 |
| | 3 | 3,456 | 3,456 | 7.7 | 80.4 | 70.7 | 33.0 | 2.2 | 10.4, 2.4, 5.8, 3.9 | 5 in 51 |
| Direct | 1 | 29,291 | 13,028 | 86.0 | **346** | 383 | 194 | 37.1 | 1.9, 6.5, 4.2, 12.7 | 22 in 68 |
| | 2 | 36,318 | 16,215 | 6.8 | **257** | 274 | 114 | 24.1 | 1.9, 7.3, 4.5, 12.8 | 1 in 74 |
| | 3 | 33,869 | 14,577 | 14.9 | **259** | 328 | 145 | 27.0 | 1.8, 7.0, 4.3, 12.4 | 16 in 64 |
| Direct, 15,000/s | 1 | 14,938 | 14,938 | 3.2 | 67.1 | 49.4 | 17.2 | 2.8 | 1.9, 4.2, 4.2, 6.5 | 2 in 53 |
| | 2 | 14,917 | 14,909 | 3.1 | **122** | 348 | 44.5 | 4.2 | 2.0, 4.1, 4.1, 6.3 | 1 in 53 |
| | 3 | 14,895 | 14,895 | 3.1 | 75.8 | 45.6 | 15.9 | 2.6 | 1.8, 4.1, 4.1, 6.3 | 0 in 52 |

- Forwarding alone kept the promise every time. It stores about what split etcd does, and a third less than 5fccd61 with no gateway.
- By the medians, direct writes store 10 times what split etcd does and deliver 4.4 times, but break the promise. The quiet Events reached the watcher with a p99 of 16, 20 and 14 s.
- The guess was that direct writes would keep the promise at 15,000 a second. One run broke it, on a quiet host and with punctual nodes. The cause was not found, and no lower rate was tried.
- A stored Event cost the bare apiserver 2.6 to 2.9 ms of CPU. Written directly, it cost the gateway and apiserver together 250 to 290 µs in the full flood, which is a tenth, and about 400 µs at 15,000 a second, which is a seventh.
  These divide all their CPU, the renewals' too, by the Events stored.
- Not run: this build's store with no gateway, and forwarding with the event shard's majority paused. So the third row differs from the second in its store as well as its gateway.

## What went wrong

**Leases seemed to reach their watcher 1.3 to 8 s late,** in every one of those runs, and more were delivered than had been stored. The watch had been opened with no version, just before the measurement,
so it began with 15,000 objects and was still behind when the measurement began. It now lists first, as an informer does.

**All nodes share one process,** so they pause together for its collector, which real ones do not. Their renewals left 9 to 38 ms late at the 99th percentile, and once 183 ms. That counts against the system, since time runs
from when a renewal was due. The report prints it beside the p99.

## The first version, and a lost quorum

These two ran in turn with the generator and gateway of 50283404, on the baseline's cores. Every renewal was stored, and no answer was wrong.

| | Stored/s | Lease p99, ms | Core-seconds withheld |
|---|---|---|---|
| 11023be, no gateway | 2,956; 4,729; 5,229 | 1,188; 885; 729 | 244; 31; 4 |
| Forwarding, with `--pause events-majority` | 657; 669; 795 | 116; 99.8; 126 | 48; 13; 5 |

So all the work on the store between 11023be and 5fccd61 gained a kubelet almost nothing: the apiserver was the limit throughout.
We expected Leases to be quicker with no quorum, since the apiserver then used only 5.3 cores. They were slower than with no fault, and we have not found why.

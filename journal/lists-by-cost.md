# Lists are admitted by their cost

## The problem

An agent on each of 1,000 nodes listed all pods in a loop, through the gateway. Both apiservers passed 12 GB and were ended, and the nodes then made up to 200,000 lists.
The gateway's last gate counted requests, gave each seat up after 250 ms, and narrowed only when forwarded Leases were slow. With direct writes it had no such signal at all.

## Options

| Option | Verdict |
|---|---|
| Seats that follow latency, as for Events | An apiserver's memory is spent before any latency shows it |
| Estimate from the number of objects, as Kubernetes' fairness does | It needs the apiservers' metrics, and knows nothing of selectors or of objects' sizes |
| A rule from the operator | The flood comes first |
| One pool for all resources | Two users' lists of a shard that is down would hold it all, and stop `kubectl get ns` |
| **Learn each shape's cost from its answers, with pools for each resource** | Chosen |

## What I had wrong on paper

- **Narrow lists were to pass with no limit.** But a list with a selector can take 50 ms of an apiserver and bring nothing, and a shape that was narrow can grow. They now weigh a sixteenth, in a pool of their own, so one flow has at most 64 under way.
- **100 ms until the answer begins was to mean wide.** A consistent list waits about that long for its cache, at no cost. It is 250 ms, and the estimate falls at once and rises by a quarter at a time, so one stall of an apiserver makes nothing wide.
- **A watch's first objects were to end with half a second of quiet.** A busy apiserver, or a slow reader, would then teach that a huge watch is narrow. A watch with `sendInitialEvents` teaches only once its bookmark has passed.
- **Fairness by token** gives an agent on 60,000 nodes 60,000 turns. The flow is the token's subject, which can be believed once an apiserver has taken the token.

## What a review found

An independent reader confirmed four faults in the first version, before it landed. All came from taking the time that a read is open for the time that it costs an apiserver.

| Fault | Now |
|---|---|
| Two callers with no rights left their 403s unread, and held a whole pool | A failure gives up its units with its head |
| One node with four unread lists of 2 MiB gave all nodes 429 for Services | An answer that brings under 256 KiB in 5 s gives them up. One account has half of its flow's units, and a quarter of its places |
| A watch with no version, of a resource that changes twice a second, never fell quiet | Its objects have ended when half a second brings under 256 KiB |
| Of idle watches in 100 namespaces, 60 got 429, since each path is a new shape | An unknown read of one namespace or one node weighs 4 units, not 32, in the narrow pool |

## A first trial

One run each, on ten cores of a busy machine: `keyspace-gateway drill --nodes 250 --apiservers 2 --gateways 2 --direct events,leases --case agents:25s`. The new build also has the renewals that need no apiserver.

| | f84e26c8 | With this |
|---|--:|--:|
| An apiserver's memory, before and at most | 2.4 and 6.7 GiB | 2.3 and 2.9 GiB |
| An administrator's p99, through the gateway | 2,933 ms | 168 ms |
| Healthy pods' statuses, p99 | 7,373 ms | 154 ms |
| Lease p99 | 4,850 ms | 21 ms |
| Lists that the agents got | 24 | 132 |
| Nodes' watches that were ended | 0 | 152 |

Those 152 were probably moves between gateways, since the agents' connections came unevenly. They resumed within 31 ms.

The first test of a crowd failed in 3 of 20 runs. Its controller's quick list had the shape of the crowd's hung ones, and so taught the gate to let all of those go.

## On a quiet machine

f84e26c8 and ecb5ad47 ran in turn, three times each, on 32 cores, with one generator. The apiservers had twelve cores, and the nodes 8,000 pods. The newer build also has the renewals that need no apiserver, so its lease p99 is not this change's alone.

```sh
keyspace-gateway drill --nodes 400 --events 10000 --apiservers 2 --gateways 2 --direct events,leases --case events:8s,agents:25s,frozen-apiservers:15s
```

| Case | | f84e26c8 | ecb5ad47 |
|---|---|---|---|
| Agents | The larger apiserver's peak, from 3.2 to 3.9 GiB | 12, 12, 12, at which it is ended | 3.8, 3.7, 3.7 |
| | An administrator's p99 through the gateway, ms | 1,450; 2,900; 4,030 | 87; 30; 95 |
| | Healthy pods' statuses, p99, ms | 6,423; 2,245; 7,700 | 31; 27; 49 |
| | Lease p99, ms | 233; 26; 3,178 | 7; 9; 15 |
| | Nodes' watches that ended, of 20,700 | 10,220; 10,364; 29,742 | 460; 124; 256 |
| | Lists that the agents got | 36; 139; 27 | 75; 70; 61 |
| Frozen apiservers | Lease p99, ms | 8,913; 8,454; 8,847 | 6; 19; 11 |
| | Renewals forwarded | 999; 1,023; 854 | 0; 0; 0 |
| 10,000 Events a second | The gateways' cores | 1.7; 1.9; 1.7 | 1.6; 1.8; 1.9 |
| | Lease p99, ms | 17; 13; 15 | 14; 11; **29** |

The machine's host withheld most time from the run with 29 ms. The aim that no node's watch ends in such a storm is missed.

## Left

- Lists that have given up their units for slowness still hold memory, until the apiserver ends them after a minute.
- A watch with no version, at an apiserver that sends under 256 KiB in its first half second, teaches that it is narrow. Unknown lists of one huge namespace run 16 at a time until one ends.
- Two nodes that read just over 51 KB/s can hold the nodes' half of a pool for a minute.
- A crowd that lists ten large resources has ten pools.
- [gets-and-culprits.md](gets-and-culprits.md) has gets, the bound at each apiserver, and the command that names the culprit.

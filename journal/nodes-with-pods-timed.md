# Nodes with pods, timed

**Problem.** The gateway's next changes need a baseline from [nodes that have pods](nodes-with-pods.md), for f84e26c8 and for split etcd, taken with one generator.

## Method

The machine was a virtual one with 32 AMD EPYC cores that ran nothing else. Kubernetes was 1.34.3. Each run started a new cluster.

```sh
drill='keyspace-gateway drill --json --apiservers 2'
store='--gateways 2 --direct events,leases --keyspace BUILD/keyspace --gateway BUILD/keyspace-gateway'    # or --gateways 0 --etcd bin/etcd
# All cases: 1,000 nodes, 20,000 pods and 51,800 watches. 2,000 pods crash.
taskset -c 24-30 $drill $store --nodes 1000 --recovery 60s --store-cpus 0-4 --apiserver-cpus 5-16 --gateway-cpus 17-20 --controller-cpus 21-23 --probe-cpus 31 \
  --case calm:10s,rollout:45s,killed-apiserver:10s,restarted-gateway:60s,frozen-apiservers:25s,agents:15s,small-gateway:15s
# The overload: 3,600 of 6,000 pods crash every 2.5 s, and the apiservers have four cores. Two of these ran at once, each on half the machine.
taskset -c 11-14 $drill $store --nodes 300 --crashing 0.6 --longest-backoff 1s --recovery 150s --store-cpus 0-2 --apiserver-cpus 3-6 --gateway-cpus 7-8 --controller-cpus 9-10 --probe-cpus 15 \
  --case rollout:45s
```

Every figure covers a case's recovery too. The lease p99 is that of the probes.

Split etcd has no gateway, so it left out the two cases of gateways.

We meant to make three runs of each, and the time on the machine ran out. So the tables below have **one run each,** or two where a cell shows both, and [the first trial](#a-first-trial) adds one for f84e26c8.
A second run of split etcd was cut off before its report. No run had a wrong answer, and no node was marked. The generator is that of 85bb5f4e.

## All cases, with 1,000 nodes

| Case | | Split etcd | f84e26c8 | 85bb5f4e |
|---|---|--:|--:|--:|
| Set-up | 20,000 pods ready, s | 136 | 95 | 100 |
| Calm | Lease p99, ms | 13 | 7 | 7 |
| | Changes of readiness, p99, ms | 44 | 36 | 39 |
| | Slowest unrelated Deployment, s | 2.5 | 2.9 | 2.7 |
| | Administrator's p99 at the nodes' address, ms | 115 | 89 | 13 |
| | Watches at the apiservers | 51,921 | 51,880 | 51,890 |
| | Both apiservers' memory, GB | 15.9 | 18.9 | 17.7 |
| Rollout | Lease p99, ms | **2,490** | 13 | 13 |
| | Renewals forwarded | | 0 | 0 |
| | Events stored and delivered, a second | 721 | 798 | 807 |
| | Crashing pods' changes; all status patches stored, a second | 365; 402 | 402; 484 | 402; 413 |
| | Changes of readiness, p50 and p99, s | 0.41, 5.2 | 0.035, 2.9 | 0.025, 1.2 |
| | Starting pods' and deleted pods' statuses, p99, s | 3.6; 5.6 | 4.6; 4.5 | 3.4; 2.4 |
| | Slowest unrelated Deployment, s | 20.7 | 10.9 | 11.7 |
| | Undo, s | 28.3 | 19.7 | 22.9 |
| | Administrator's p99, ms | 1,130 | 136 | 127 |
| | Apiservers' busy cores, of 12 | 11.2 | 8.4 | 7.3 |
| An apiserver killed | Lease p99, ms | **1,442** | 14 | 14 |
| | Watches broken; relists | 26,465; 3,588 | 26,574; 0 | 27,959; 0 |
| | Slowest watch to resume, s | 7.2 | 3.8 | 5.1 |
| A gateway restarted | Lease p99, ms | | 9 | 8 |
| | Watches broken; relists | | 36,164; 9,808 | 72,404; 391 |
| | Connections after a minute | | 0 and 2,000 | 998 and 1,002 |
| | Watches at each apiserver then | | 8,298 and 43,582 | 25,402 and 26,488 |
| Apiservers frozen for 20 s | Lease p99, ms | **19,923** | **17,302** | 9 |
| | Renewals forwarded | | 5,535 | 0 |
| | Watches broken; relists | 0; 0 | 55,351; 3,585 | 54,937; 2,903 |
| | Recovery, s | 24 | 27 | 28 |
| Agents, for 15 s | Lease p99, ms | **4,588** | 10 | 8 |
| | Apiservers ended at 12 GiB | 1 | 0 | 0 |
| | Each apiserver's memory before, and at its peak, GB | 1.6, 12.0; 10.3, 12.9 | 3.2, 9.4; 8.2, 10.8 | 4.1, 8.0; 8.4, 11.2 |
| | Watches broken; relists | 58,146; 22,801 | 0; 4 | 1,879; 5 |
| | Changes of readiness, p99, s | 19.0 | 0.9 | 0.7 |
| | Administrator's p99, ms | 5,898 | 475 | 434 |
| A gateway of 3 GiB | Lease p99, ms; renewals that failed | | **930;** 3 | **1,065;** 3 |
| | Relists | | 32,452 | 12,933 |
| | Recovery, s | | **None.** 22,103 watches stayed closed | 9 |

Bold breaks a promise. With its watches closed, f84e26c8 also left 201 updates of Nodes undelivered and 61 pods with an old status.

## The overload

The pods offered 1,600 to 1,900 changes a second, and the apiservers stored about 200 patches. On split etcd the bad pods started so slowly that they offered 433.

| | Split etcd | f84e26c8 | 85bb5f4e, two runs |
|---|--:|--:|--:|
| Lease p99, ms | **971** | **289** | 18; 8 |
| Renewals forwarded | | 162 | 0; 0 |
| Events stored a second | 374 | 2,605 | 2,650; 2,330 |
| Status patches stored a second | 163 | 193 | 226; 181 |
| Changes of readiness, p50, s | 5.4 | 13.0 | 2.4; 6.4 |
| Their p99, s | 38.0 | 40.1 | 19.5; 27.1 |
| Starting pods' statuses, p99, s | 30.4 | 38.3 | 17.3; 24.5 |
| Slowest unrelated Deployment, s | One did not finish, after 98 | 54.0 | 35.4; 38.5 |
| Undo, s | **Not finished after 150** | 57.7 | 62.9; 56.9 |
| Administrator's p99, s | 2.4 | 1.3 | 2.2; 1.3 |
| Calls for statuses refused with 429 | 0 | 0 | 217,533; 59,734 |

On split etcd the pods were still being replaced at the final check, which therefore found 151 watches and 763 statuses behind.

## 3,000 nodes

One run of 85bb5f4e had 3,000 nodes, 60,000 pods and 155,000 watches, with `--apiserver-memory 40GiB`. The apiservers had 16 cores, the nodes 6, the store 4, the gateways 3, the controllers 2 and the probes 1.
The pods were ready after 264 s. Everything together took at most 75 GB, of which the nodes had 17 and the apiservers 43.

| | Calm | Rollout of 6,000 pods |
|---|--:|--:|
| Lease p99 of the probes, and of all nodes, ms | 23; 145 | 38; 2,785 |
| Changes of readiness, p99, s | 0.27 | 4.5 |
| Slowest unrelated Deployment; undo, s | 2.3 | 15.0; 65.8 |
| Busy cores: apiservers, nodes, gateways, store | 1.7, 1.9, 0.8, 1.5 | 13.2, 4.9, 1.8, 3.1 |

So that size fits, with little to spare. The nodes' six cores are probably why the other nodes' renewals are so much slower than the probes'.

## What the figures say

- **Renewals no longer depend on the apiservers.** None was forwarded in a freeze or the overload, and the p99 there was 8 to 18 ms. At 3,000 nodes it was 38 ms, above the aim of 25.
- **Putting crashing pods off has not yet helped the operator.** In the overload the undo takes as long as before, and changes of readiness are 20 s late where the aim is 1 s. The apiservers stayed full.
  Replacing 3,600 pods is itself about a minute's work for four cores, and all of that counts as urgent. This case cannot tell how the gateway does once only crash loops are left. A longer case would.
- **Moving all nodes to one gateway delays renewals by a second, in both builds.** The p99 of all nodes was 9 s. We have not found why. One guess is that each of a node's 50 watches dials by itself when the connection breaks,
  so that the gateway and the nodes' cores get tens of thousands of handshakes. If so, part of the delay is the generator's.
- **A freeze breaks every watch behind a gateway, and none without one.** The gateway ends them on purpose, and 3,000 then list again. In the first trial the newer build had 380 relists, so that figure is not steady.
- **Evening out the apiservers doubles the watches that end** after a restart, though few of them list.
- **Fifteen seconds of agents did not bring Keyspace's cluster down,** except for one apiserver in the first trial. Only 18 of their lists finished, and the emptier apiserver's memory doubled or more. The case needs to be longer.
- A case inherits the last one's state. The agents met one apiserver that already had most of the watches, and on split etcd all of them.

The flood of Events without pods was not timed again with this generator, whose nodes now list before they watch.

## A first trial

This is one run each of f84e26c8 and 2a90ddd9, with the generator of 2a90ddd9. That generator counted starting pods among the healthy ones, and killed all gateways at once to get a small one. No answer was wrong, and no node was marked.

| Case | | f84e26c8 | 2a90ddd9 |
|---|---|--:|--:|
| Calm | Lease p99, ms | 6 | 6 |
| Rollout | Lease p99, ms; renewals forwarded | 13; 62 | 12; 0 |
| | Healthy statuses' p99; slowest unrelated Deployment; undo, s | 4.9; 10.7; 23.7 | 4.3; 11.8; 17.6 |
| An apiserver killed | Lease p99, ms; watches broken | 13; 26,375 | 11; 28,094 |
| A gateway restarted | Lease p99, ms; watches broken; relists | 7; 33,578; 8,118 | 9; 74,171; 424 |
| | Connections afterwards | 0 and 2,000 | 994 and 1,006 |
| Apiservers frozen | Lease p99, ms; renewals forwarded; relists | 17,695; 5,940; 2,936 | 7; 0; 380 |
| Agents | Lease p99, ms; apiservers ended for their memory | 9; 1 | 7; 0 |
| A small gateway | Lease p99, ms; recovery | 1,819; none, with 22,025 watches closed | 2,089; 5 s |
| The overload | Lease p99, ms; renewals forwarded | 356; 279 | 10; 0 |
| | Healthy statuses' p50 and p99; slowest unrelated Deployment; undo, s | 15.7, 35.9; 41.7; 49.0 | 7.1, 25.8; 44.3; 51.4 |

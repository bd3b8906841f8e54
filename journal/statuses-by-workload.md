# Pods' statuses take turns by workload

## The problem

[Putting off the repeats of crash loops](crashing-pods-statuses.md) left healthy pods' statuses 20 to 27 s late in a tenfold overload, and an unrelated Deployment took 35 to 39 s.
The bad rollout's own starts, first crashes and deletions all counted as urgent. They waited in the gate's queue for up to 5 s each, and a kubelet sends one status at a time, so each wait held a whole node.

## The design

| Question | Chosen | Instead of, and why not |
|---|---|---|
| What is a workload | The namespace, and the pod's name up to its last dash | The controller's UID from the node's watch. A gateway that a node has just moved to has seen no event of its pods. The name is in every request |
| Who floods | A workload with over 64 recent statuses in one stage (starting, deleted, other), with a half-life of 2 s. Also a namespace of small workloads with four times that | A limit on statuses under way. Ten pods that start together need ten places, and a flood would then keep ten for each stage and gateway |
| What is judged | The GET. Its PATCH keeps the same seat, and is never refused | A seat for each. A GET takes a fifth of a PATCH's time, so several would pass in the gap before each PATCH |
| How many seats | As many as add 30 ms or a half to a PATCH's time, by [the gates' control loop](gateway-seats.md), and at least four | The seats of the gate of statuses. When controllers fill the apiservers those are few, and small workloads would wait for them |
| Fairness among floods | A flow's own seats count twice against it | Fair queueing, which needs a queue. Crashing pods must not wait in one |
| Fairness among crashing pods | The longer a pod has had no turn, the more of the seats may be taken when it comes | The old least wait, a second control loop. On the new model eager pods get 7.3 turns and others 7.1, with the apiservers fully used. The old rule used 85% on its model |
| No free seat | Starts and deletions wait, for up to 1 s of each node's time, and 0.5 s once any has been refused | Never waiting. A kubelet tries a refused pod again only at another change or after up to 10 s, so every burst would cost 10 s |
| A new or deleted pod's first status, in a flood | It takes only a spare seat | Treating it as the others. Another always follows it, so refusing it costs nothing, and saves up to two of the five patches that replace a pod |

Both faults of the old design are closed. What is known of a crash loop holds only for the connection on which it was learned, since a node changes gateways only by changing connections.
And a status that takes over 500 ms counts only against its own namespace, so a tenant's hung webhook leaves another's crashing pods 99% of their turns in the model.

## The model

`podstatus/model_test.go` has 100 kubelets with their one goroutine, their 50 calls a second and their 10 s tick, before apiservers that take 143 statuses a second.
1,200 pods are made, crash every 2.5 s, and are replaced. It plays that in about a second. Its undo takes about 47 s, where a drill of the same size took 42 to 57 s on a busy machine.
It flatters the design in one way: its undo is slower when everything is forwarded, and the drill's is faster with the old gate.

| Rule | p99 of others' readiness, s | Undo, s |
|---|--:|--:|
| Controllers keep 16 calls under way: everything is forwarded | 18 to 19 | 63 |
| Seats, and each node waits for at most 0.6 s | 3.9 to 4.5 | 43 to 44 |
| The time at the apiservers also counts against the node's 0.6 s | 1.6 to 2.0 | 46 to 48 |
| Controllers keep 6 under way, which is nearer to the PATCHes' times in the drill: everything is forwarded | 16 | 110 |
| A node's time is 0.3 s | 0.65 | 50 |
| 0.5 s | 0.75 to 0.77 | 49 to 51 |
| **1 s, and 0.5 s once a status has been refused** | 0.79 to 0.97 | 46 to 49 |
| 2 s, and 0.5 s | 2.1 to 2.7 | 43 to 50 |
| 1 s and 0.3 s, with an allowance of 15, 30 and 60 ms | 1.0 to 1.4; 0.9 to 1.2; 1.3 to 1.8 | 48 to 50; 46 to 48; 45 to 49 |

My first form bounded only the waiting. But a node that finds a free seat for each of twelve pods, at slow apiservers, is held just as long.

**The price** is paid by a good rollout that fills the apiservers for seconds. With four cores, 200 pods are ready in 3.0 s where forwarding takes 3.7, and 1,000 in 18.9 s against 16.4.
Between them is the worst case: 500 pods took 15 s where about 7 would do, since the last refusal waits for its kubelet's tick. With 0.5 s of a node's time, that began at 300 pods, which is why a burst gets 1 s.
If the apiservers also stall for up to 200 ms every 3 s, it begins at 300 even so.

**A slow store** took the seats away. A run on separate machines had PATCHes of 294 ms, nearly all spent waiting for the store, and the old gate had fallen to ten seats before idle apiservers.
The model showed the same of the new seats: with a store of 200 and 400 ms, the apiservers were 36 to 73% and 9 to 31% used, since such a store is uneven by more than the allowance.
The allowance is now at least half the time in calm, at both gates, and they are 79 to 85% used. Three quarters, or all of it, gave 78 to 89%.

These gained nothing that the model could tell from chance, and were left out:

- A stage of its own, with no waiting, for crashing pods that are stored as ready. The p99 stayed at 0.7 to 0.9 s, and five times as many of them were stored as ready.
- No seat for a flood on a node where a small workload's pod is starting: 0.72 to 0.75 s for those starts, against 0.83 to 1.26.
- 250 ms of a node's time for crashing pods. The steady p99 fell from 0.69 to 0.60 s, and the apiservers were 92% used. At 100 ms they were 68% used.

## On real apiservers

The machine had 32 virtual AMD EPYC cores and ran nothing else. Four drills ran at once, each on eight cores, with Kubernetes 1.34.3. "Before" is 5d4dfacb, the commit before this design.

```sh
taskset -c 6-7 keyspace-gateway drill --json --apiservers 1 --nodes 150 --crashing 0.6 --longest-backoff 1s --readiness-changes 10 --case rollout:45s \
  --store-cpus 0-1 --apiserver-cpus 2-3 --gateway-cpus 4 --controller-cpus 5 --probe-cpus 7 \
  --gateways 1 --direct events,leases --keyspace BUILD/keyspace --gateway BUILD/keyspace-gateway    # or --gateways 0 --etcd bin/etcd
```

1,800 of 3,000 pods crash. They offered 1,570 to 1,690 changes a second over the whole flood, and the apiserver stored at most 150 to 180. No run had a wrong answer or an old status at the end.
Figures cover the rollout, the flood and the undo. Each cell has one figure for each run.

| In seconds | Split etcd | Before | 57e32734 | That, with 2.5 s for a burst |
|---|--:|--:|--:|--:|
| Others' changes of readiness, p50 | 7.4 | 9.7; 8.5 | 0.60; 0.55 | 0.79; 0.70 |
| Their p99 | 57 | 31; 28 | **2.5; 2.3** | 5.1; 4.4 |
| Others' starts, p99 | 49 | 26; 26 | 2.7; 2.2 | 4.6; 4.4 |
| Others' deletions, p99 | 45 | 25; 21 | 2.6; 3.3 | 3.8; 4.6 |
| Unrelated Deployments: how many finished | 2 | 4; 5 | 16; 15 | 14; 14 |
| Their median | 56 | 12; 6.5 | **3.7; 3.6** | 3.8; 4.4 |
| The slowest | 56 | 34; 31 | 11.5; 8.0 | 9.4; 9.1 |
| The rollout's own starts, p99 | 49 | 33; 30 | 48; 41 | 42; 39 |
| Its own deletions, p99 | 53 | 36; 35 | 86; 83 | 82; 79 |
| Undo | 73 | 42; 39 | **58; 51** | 50; 46 |
| Set-up of 3,000 pods | 80 | 58; 48 | 56; 53 | 58; 54 |
| The probes' lease p99, ms | 791 | 39; 45 | 64; 96 | 146; 110 |

The probes shared a core with the other nodes, which the refusals took from 1.1 to 1.6 of their two cores. That may be why their renewals were slower, and I have not shown it.

The 86 s showed a fault. Crashing pods that had waited 30 s no longer yielded, and used up their nodes' time, so some of the rollout's first deletions were still there at the undo.
They now yield for a minute, and also to statuses that were refused for their node's sake.

The drill had a fault too. All its kubelets tried again within the same two seconds of each ten, since they had all started together. That left the apiserver half idle in the undo's last 20 s.
Each now has a phase of its own. The runs above have that, for every build.

### With those changes, and a flood of 90 s

In 45 s the rollout had hardly been made, so that case never showed a steady flood. These four runs were again at once, with `rollout:90s`. The machine waited about 5% of its time for its host's cores.
The pods offered 1,880 to 1,910 changes a second, and 115 to 190 patches were stored in the last third. No answer was wrong, and all had caught up 40 to 48 s after the undo began.

| In seconds | Before | adb66516, three runs | The aim |
|---|--:|--:|--:|
| The last 30 s of the flood: others' readiness, p99 | 0.88 | 0.80; 0.74; 1.17 | 1 |
| The slowest unrelated Deployment then | 2.9 | 2.7; 3.8; 3.8 | 5 |
| The whole case: others' readiness, p99 | 28 | **2.4; 2.3; 3.2** | 1 |
| Others' starts, p99 | 27 | 2.4; 2.4; 3.0 | 1 |
| Others' deletions, p99 | 24 | 2.8; 2.7; 3.7 | 1 |
| The slowest unrelated Deployment | 35 | **8.8; 10.4; 8.8** | 5 |
| The rollout's own starts; its deletions, p99 | 27; 31 | 32 to 36; 58 to 60 | |
| Crashing pods' changes, p99 | 36 | 49 to 50 | |
| Undo | 36 | **44; 40; 45** | A quarter of split etcd's |
| The probes' lease p99, ms | 76 | 74; 76; 75 | |

So the old design was already as good once only crash loops were left. The gain is in the rollout and the undo, and it costs the undo 12 to 25%. Split etcd was not run with this length.

## Where the time goes

| What | Measured | The limit, and how it was counted |
|---|---|---|
| The apiserver's cores | 1.9 to 2.0 of 2 busy, until the undo's last 5 to 10 s. In a flood, 25% of that is under the PATCH's own handler (16% is `managedFields`), 13% the collector and 3.5% the GET's handler | About 13 ms in all for a status, from 150 a second on two cores |
| The gateway | 0.6 cores, with 7,500 refusals and 2,000 Events a second. A seated PATCH took 73 to 116 ms at the apiserver, where before it took 167 to 330 | |
| A kubelet's loop | Each refused GET spends one of its 50 calls a second, and it tries all unsent pods at every change. A change waits for the rest of one round and a part of the next | With 12 crashing pods, up to 2 × 12 × 20 ms = **0.5 s.** With 12 new and 12 deleted ones and their tokens, **1.4 s.** The node's 0.5 s comes on top |
| An unrelated Deployment, while pods only crash | 0.3 to 0.6 s until its pods are bound, and 2.7 to 3.5 s more until they are ready | 1.65 s are the drill's own time to start a container |
| That, as a rollout or an undo begins | 1.3 to 3.5 s until its pods are made, up to 1.2 s more until they are bound, 3.4 to 4.9 s until they are ready, and up to 2.4 s until the Deployment says so | The controllers go to the apiserver directly, and their calls took 360 to 590 ms. Their limit of 1,000 a second was never near |
| The undo | The controllers take 15 to 20 s of both cores to delete, make and bind 1,800 pods. 3,600 statuses take 23 s more. Others' work takes about a fifth of the cores, and the last refusal waits up to 10 s for its kubelet's tick | **36 to 42 s** with nobody else served, which is what the old gate gave |

So four times split etcd's speed, which is 18 s, is below what the controllers alone need here. The old gate was faster than this design, probably because it served hardly anybody else, and never left a node waiting for its tick.

Holding a node's refusals, so that its kubelet keeps a store of calls, would not shorten its rounds. It would speed up only the pods that the watch announces, and I did not build it.

On separate machines, with 45,000 nodes, unrelated Deployments waited 35 to 86 s behind the rollout's pods in the scheduler and the controller manager. No rule of the gateway reaches those queues.

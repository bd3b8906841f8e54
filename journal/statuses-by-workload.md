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
| How many seats | As many as add 30 ms to a PATCH, by [the gates' control loop](gateway-seats.md), and at least four | The seats of the gate of statuses. When controllers fill the apiservers those are few, and small workloads would wait for them |
| Fairness among floods | A flow's own seats count twice against it | Fair queueing, which needs a queue. Crashing pods must not wait in one |
| Fairness among crashing pods | The longer a pod has had no turn, the more of the seats may be taken when it comes | The old least wait, a second control loop. On the new model eager pods get 7.3 turns and others 7.1, with the apiservers fully used. The old rule used 85% on its model |
| No free seat | Starts and deletions wait, for up to 1 s of each node's time, and 0.5 s once any has been refused | Never waiting. A kubelet tries a refused pod again only at another change or after up to 10 s, so every burst would cost 10 s |
| A new or deleted pod's first status, in a flood | It takes only a spare seat | Treating it as the others. Another always follows it, so refusing it costs nothing, and saves up to two of the five patches that replace a pod |

Both faults of the old design are closed. What is known of a crash loop holds only for the connection on which it was learned, since a node changes gateways only by changing connections.
And a status that takes over 500 ms counts only against its own namespace, so a tenant's hung webhook leaves another's crashing pods 99% of their turns in the model.

## The model

`podstatus/model_test.go` has 100 kubelets with their one goroutine, their 50 calls a second and their 10 s tick, before apiservers that take 143 statuses a second.
1,200 pods are made, crash every 2.5 s, and are replaced. It plays that in about a second. Its undo took 46 s, where a drill of the same size took 42 to 57 s.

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
Between them is the worst case: 500 pods took 15 s where about 7 would do, since the last refusal waits for its kubelet's tick. With 0.5 s for a node that began at 300 pods, which is why a burst gets 1 s.

These gained nothing that the model could tell from chance, and were left out:

- A stage of its own, with no waiting, for crashing pods that are stored as ready. The p99 stayed at 0.7 to 0.9 s, and five times as many of them were stored as ready.
- No seat for a flood on a node where a small workload's pod is starting: 0.72 to 0.75 s for those starts, against 0.83 to 1.26.
- 250 ms of a node's time for crashing pods. The steady p99 fell from 0.69 to 0.60 s, and the apiservers were 92% used. At 100 ms they were 68% used.

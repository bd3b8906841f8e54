# Healthy pods' statuses pass those of crashing pods

[Turns by workload](statuses-by-workload.md) have replaced this design, and closed both faults that are left below.

## The problem

With 2,000 pods crashing on 1,000 nodes, healthy pods' statuses were 1.4 to 3.4 s late. A kubelet sends all its statuses on one goroutine, each as a GET and a PATCH.
The gateway queued a PATCH for up to 5 s and then refused it with Retry-After, which client-go obeys up to ten times. So a crashing pod could hold its whole node for a minute. The GETs were not paced at all.

## Options

| Option | Verdict |
|---|---|
| A lower level in the gate's queue | Any wait holds the node. Twenty crashing pods at 70 ms each are 1.4 s |
| Acknowledge a repeat, and store it later | The kubelet would never send it again, and a gateway that dies would lose it |
| Refuse only the PATCH | The kubelet tries every refused pod again at each other change, so the GETs multiply |
| Answer the GET from memory | It is a consistent read |
| A gate of its own, with few seats and no queue | It starts narrow, so a burst in a calm cluster would be put off for 10 s. And it is one more control loop |
| **Refuse both at once, with no Retry-After, while any status waits for a seat** | Chosen. Repeats use exactly the seats that nothing else wants |

## A queue that never formed

That rule alone did nothing at first. 50 nodes crashed 500 pods before an apiserver on one busy core, and only 212 calls were put off, while healthy pods' statuses had a median of 17 s, as with f84e26c8.
A status gives up its seat after 250 ms, so that a hung webhook cannot hold the gate. An apiserver that takes 400 ms for everything therefore never has a queue at the gateway.
Four statuses in a second that outlast their seats now count as busy too. One pod that has waited 30 s still passes each 200 ms, so that a hung webhook cannot stop all turns.

## What a refused GET hides

The gateway must judge a GET before it knows what the PATCH will say. So it remembers each crashing pod, and lets its GETs pass in two cases:

- **The pod may be stored as ready.** Then the PATCH may be the one that stops its traffic. A patch that was passed can still fail, so only a later patch shows that the pod is stored as unready. A seeded test tries random states, refusals and failures.
- **It is being deleted.** The gateway reads the first KiB of each event in the node's watch of pods, as it passes. That is only done for protobuf, which kubelets use by default.

A crashing pod with no readiness probe becomes ready at each restart. That is put off too, and it then stays unready in the API, which also spares its Service's EndpointSlices.
The price is that a crashing pod's recovery, or its end, waits for its turn.

## Turns

A model has 2,000 crashing pods before apiservers that take 100 statuses a second. A tenth of the pods try ten times as often as the rest.

| Rule | Turns in two minutes: eager pods; others; the unluckiest | Seats used | All right after the flood |
|---|---|--:|--:|
| Whoever finds a seat | 6.1; 6.0; **0** | 100% | 20 s |
| A least wait from the first refusal | **9.3; 4.2;** 2 | 78% | 30 s |
| **A least wait from the last turn** | 5.7; 5.1; 2 | 85% | 29 s |

The first row flatters that rule, since in the model the eager tries come second in each step. The second was my first guess: an eager pod's clock starts at once, and another's up to 10 s later.

## What it gained

[On a quiet machine](nodes-with-pods-timed.md#the-overload), with ten times the statuses that the apiservers could take, the p99 of changes of readiness fell from 40 s to 20 and 27 s, where the aim is 1 s. The undo was no faster.
In that short case the apiservers were full of what counts as urgent: the starts and deletions of 3,600 pods. So the next step is fairness among those, since a bad rollout's new pods hold their nodes' one goroutine too.

## Left

An independent reader saw two more faults, and ran neither. A pod that recovered at another gateway keeps its old record here for 15 minutes, so in a flood its next change to unready can wait for a turn.
And one tenant's slow webhook can make statuses look slow, which leaves all crashing pods five turns a second though the apiservers are idle.

# Statuses wait for the apiservers' caches

## The problem

In two runs with 60,000 nodes the operator's undo never ended. [The second](where-the-time-goes.md#seventh-run-what-was-behind-and-do-nodes-leave-a-full-link) showed why: all fifteen apiservers' caches of pods were minutes behind the store, and falling further.

One apiserver writes a status, but all of them must take it in, each on one goroutine. So adding apiservers raises the rate of PATCHes, and not the rate at which caches can follow. On full cores that goroutine took in about a quarter of the 1,900 changes a second.
[The seats for flooding pods](statuses-by-workload.md) go by how long a PATCH takes, which says nothing of that. They had grown to 740 at each gateway.

A late cache does more than delay. The kubelet does not hear that its pod is deleted, so the pod goes on crashing, and sending statuses. Nothing ends that but an operator who stops the nodes.
One machine never showed it, since its one to three apiservers cannot write faster than one can read.

**Wrong guesses.** I had put the slow undo down to the scheduler, then to the apiservers' CPU, and then to a single apiserver that lags. Gateways now leave such a one. But they find it by comparing it with the others, and here all were late together.

## The options

| Option | Verdict |
|---|---|
| A fixed number of statuses a second, for all gateways | What a cache can take depends on the pods' size and on the cores that are left: about 500 a second here, and over 1,900 at the idle apiserver of the control plane |
| A shorter allowance on a PATCH's time | A PATCH took 370 ms, mostly waiting for the store. The allowance was widened for exactly that, after seats had fallen to ten before idle apiservers |
| Compare versions in the nodes' watches with those in the PATCHes' answers | It needs no request, but a node's watch has a bookmark only once a minute |
| Serve nodes' pods from the store, in the gateway | It would end the dependence, but each gateway would take in every pod's change: 20 MB a second here. And the Node authorizer would still refuse a new pod's Secrets until its own cache had the pod |
| **Time a consistent read, and halve the seats while it is slow** | Built |

An apiserver holds a consistent list until its cache has reached the store's revision. So the time of a list of one absent pod is the cache's lag, with no comparison and no new right.
While a workload floods, each gateway asks one apiserver at random twice a second, and gives up after 1 s. If a part of the apiservers is late, the gateways therefore hold back for that part of the time.

A late answer halves a ceiling on the seats, and crash loops then get none unless they have waited for a minute. A timely one raises it by a quarter. Small workloads are never judged by it. With no flood nothing is asked.

## What it gains

The model of `podstatus` now has a cache that takes in 100 statuses a second, behind apiservers that can write 570. 1,200 pods crash for 90 s. Two seeds:

| | No ceiling | With it |
|---|--:|--:|
| The caches' worst lag | 286; 288 s | 2.5; 2.4 s |
| Crashes stored a second | | 87; 87 |
| Healthy pods' p99 | | 0.56; 0.51 s |
| All statuses right after the flood | | 20; 18 s |

With 60,000 nodes, [one run each](where-the-time-goes.md#ninth-run-does-the-undo-end), on different hosts. The later builds have other changes too: they move fewer nodes, and the last keeps watches at a late apiserver.

| | Without, 12a5521c | With it, 7b1d0380 | bbf081b1 |
|---|--:|--:|--:|
| The furthest cache behind the newest, 88 s into the flood, in revisions | 107,000 | 10,000 | 11,000 |
| Status patches a second until then | 1,080 | 860 | 930 over the case |
| A PATCH at the gateway, mean | 357 ms | 116 ms | |
| The undo, after two faults | None in 150 s | None in 80 s, for [another cause](an-apiserver-that-lags.md#moving-watches-went-round) | **46 s** at the median, and 77 at most |

A second run of bbf081b1, whose faults fell in the undo, took 128 s.

The price is the crashing pods' own statuses, which were 24 s late at the p99.

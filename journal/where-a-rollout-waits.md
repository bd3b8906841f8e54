# Where a rollout and its undo wait

This continues [statuses-by-workload.md](statuses-by-workload.md).

## The problem

In a rollout and its undo, healthy pods' statuses had a p99 of 2 to 4 s, where the aim is 1. An unrelated Deployment took 9 to 10 s, for 5. And the undo was to be four times as fast as on split etcd.

## Method

Kubernetes was 1.34.3, on a virtual machine of 32 AMD EPYC cores. 1,800 pods crash, and offer 1,500 to 1,800 changes a second to an apiserver that stores 100 to 200. The controllers have an apiserver of their own, as the manual advises.

```sh
taskset -c 11-15 keyspace-gateway drill --json --apiservers 2 --control-apiservers 1 --longest-backoff 1s --case rollout:30s --direct events,leases \
  --store-cpus 0-2 --apiserver-cpus 3-4 --control-apiserver-cpus 5-6 --gateway-cpus 7-8 --controller-cpus 9-10 \
  --nodes 150 --crashing 0.6                 # dense: 12 crashing pods on each node
  # or --nodes 900 --pods 3 --crashing 0.667   wide: 2 on each, as when a tenth of 20 crash
```

Two such drills ran at once. [A patch of the drill](trials/tracing-statuses.patch) divided the time of each status that was over 1 s late, and of each unrelated Deployment.
A first set was *cramped:* three drills at once, with 2 cores for the store, 1 each for the gateway and the controllers, 2 or 4 for the nodes, and a flood of 45 s. No run had a wrong answer.

## The figures

Each row is one run. Times are in seconds.

| | | Readiness, p50 | Its p99 | Slowest unrelated Deployment | Undo |
|---|---|--:|--:|--:|--:|
| Dense, cramped | Split etcd | 4.0 | 51 | 44 | 53 |
| | Keyspace | 0.45 | 2.1 | 7.3 | 41 |
| | Keyspace, both apiservers shared, on the same four cores | 0.31 | 2.0 | 6.7 | 26 |
| Wide, cramped | Split etcd | 11.8 | 70 | 72 | 92 |
| | Keyspace | 0.23 | 1.7 | 8.2 | 57 |
| Dense | Keyspace | 0.32 | **1.4** | **6.7** | **32** |
| Wide | Keyspace | 0.17 | **1.3** | **7.4** | **55** |
| The aim | | | 1 | 5 | A quarter of etcd's |

All three aims are missed. Part of the earlier figures was the drill's own: its nodes had filled their cores. With more for everything but the apiservers, and a shorter flood, the p99 fell by 0.4 to 0.7 s.
Even with five cores the 900 nodes used four, and their renewals had a p99 of 0.3 to 0.6 s, so the wide figures still hold some of that.

A reserved apiserver does not speed the undo up. With four cores in all it slows it, since its two are half idle once the controllers are done.

## A late status

| Mean of those over 1 s, in ms | Dense | Wide | Dense, on split etcd |
|---|--:|--:|--:|
| Its own GET and PATCH | 224 | 868 | 567 |
| The node's other pods' requests that were served, with their waits for a seat | 790 | 262 | 19,673 |
| Those that were refused, with their waits | 82 | 85 | 0 |
| The kubelet's limit of 50 calls a second | 68 | 0 | 0 |
| The rest | 60 | 41 | 1,775 |

**Wrong guess.** I expected the kubelet's limit to be most of it, as the last entry had reckoned. It is a twentieth.

A dense node is held by its own rollout's statuses. The limit is about 1 s: 24 pods, at 30 to 60 ms each even on an idle apiserver, unless some are refused and wait for the 10 s tick.
On a wide node the status itself is slow. I did not divide those 868 ms between the apiserver, the gate of statuses and the nodes' own cores.
In the flood's last third, when pods only crash, the p99 was 0.86 and 0.95 s.

### Holding nodes for less, which was not kept

A deleted pod's second GET and its DELETE take no seat, and do not count against the node's time. [A patch](trials/shorter-holds.patch) gives them the status's seat, cuts a node's time in a flood from 0.5 to 0.4 s, and shortens the waits that have begun once any status is put off.

| p99 of readiness; undo, in seconds | Dense | Wide |
|---|---|---|
| The model, three seeds: as it is | 1.64 to 1.75; 44 to 51 | 0.95 to 1.0; 52 to 54 |
| With a seat for the DELETE alone | 1.18 to 1.36; 50 to 54 | 0.87 to 0.92; 51 to 54 |
| With the whole patch | 0.98 to 1.08; 49 to 54 | 0.72 to 0.78; 51 to 53 |
| With 0.3 s in place of 0.4 | 1.03 to 1.10; 49 to 55 | 0.66 to 0.67; 53 to 54 |
| Real apiservers: as it is | 1.40; 32 | 1.29; 55 |
| With the whole patch, twice | 1.11, 1.31; **41, 48** | 1.29, 0.82; 54, 50 |

It meets the aim in one run of four, and costs a dense undo 30 to 50%. An operator needs the undo more than those 0.2 s, so it stays out.
The model did not foresee that cost. The real apiserver was 95% busy either way, yet stored a quarter fewer patches, so it seems to spend more on each when fewer come at once.

## An unrelated Deployment

| The two slowest of each run of the unchanged gateway | Calm | As a rollout or an undo begins | What it waits for |
|---|--:|--:|---|
| Its ConfigMap, Secret and Deployment are made | | Up to about 1.9 s, by subtraction | The reserved apiserver, whose two cores are full for the first 6 to 12 s |
| Its pods are made | 0.1 s | 0.1 to 1.3 s | The same |
| They are bound | 0.1 s | Up to 0.5 s more, and 2.6 in a run with the patch | The scheduler's one queue |
| They are ready | 1.7 to 2.3 s, the drill's own time to start | 3.1 to 4.5 s more | The nodes' apiserver |
| The Deployment says so | 0.1 s | Up to 1.3 s more | The reserved apiserver |

The controller manager used 0.4 to 1.1 of its two cores, and the scheduler at most 0.5. Both may make 1,000 calls a second, and the fastest that an audit log showed was 500 deletes.

The nodes' apiserver refuses what a new pod needs until its own informer has seen that pod. Each run had 20 to 90 such 403s for statuses, and 200 to 380 403s and 404s for tokens. A kubelet then backs off for 0.5 s or more.
The late starts on wide nodes spent 1.4 of their 1.9 s with no request under way, probably for that reason. A gateway could repeat such a request after 100 ms, for a pod that it has just passed to the node. That is the next thing to try.

**Fewer slots for the controllers** make the apiserver's own fairness choose among namespaces. With `deploy/control-plane-flowschema.yaml` changed to 4 shares, no borrowing and `ByNamespace`, the slowest Deployments of two rollouts took 3.9 and 6.5 s, in place of 7.1 and 9.1.
But the undos took 26 and 29 s, in place of 19 and 20. That was one run each of 60 nodes, on a busy machine, and the right number depends on the apiserver's cores. So the manual does not advise it.

## The undo

It is bound by the apiservers' CPU: the nodes' one was 90 to 100% busy until the last 6 to 20 s, in which refused pods wait for their kubelets' ticks.

An audit log of one undo of 1,200 pods had, for each pod: the controllers' delete, create, binding and Event, a token, about 3.3 GETs and 2.2 PATCHes, and the node's DELETE. The least is 3 GETs and 2 PATCHes, so the gateway has a tenth left to save.
With shared apiservers, 1,800 pods took about 95 core-seconds, or 53 ms each, with the other tenants' and the drill's own work. **On four cores the limit is thus about 24 s, and a quarter of etcd's time is 13 s.**
Split etcd runs the same apiservers, and its kubelets also skip statuses once they are behind. Keyspace is 1.3 to 1.6 times as fast, while it serves everybody else within 2 s and etcd within a minute. More than that needs a flood that etcd itself cannot carry.

## The scheduler at full size

With 60,000 nodes the scheduler placed 47 pods a second, so no undo finished. That was the drill's doing: each part's pods fit only that part's nodes. One scheduler had 60,000 bare Nodes in 30 parts, on six shared cores, for 7 to 10 s in each row.

| | Pods a second | CPU for each |
|---|--:|--:|
| As the drill had it, scoring 1% of the nodes | 46 | 88 ms |
| Pods that fit anywhere | 517 | 5 ms |
| A part's pods, with no scores | 45 | 88 ms |
| With scores, and a zone for each part | 58 | 67 ms |
| **With no scores, and a zone for each part** | **830 or more** | 1.9 ms |

With no scores it takes the first node that fits. That gained nothing by itself, probably because the nodes were in the order of their names, so that each search passed whole parts. Zones make it take the parts in turn. No node got more than 3 of 6,000 pods.

The queue is one for all pods of a priority. Behind about 1,000 waiting pods, one with a higher PriorityClass was bound in 0.06 s, and a plain one not within 12 s. The manual now says so. The drill's unrelated Deployments have none.

## What else a gateway could spare the apiservers

We profiled one apiserver for 15 s of an undo of 600 pods on 600 nodes. The machine was very busy, so only the shares count.

| Share of its CPU | | Could a gateway take it over? |
|---|--:|---|
| Updates and patches of objects, mostly pods' statuses | 18% | No. Two thirds of that is `managedFields`, and statuses are not written directly |
| The collector's workers and assists | 15% | No |
| Lists and watches, mostly the new pods' mounts | 6% | Only by remembering rights |
| The check of the front proxy's certificate | 4% | An RSA authority, which kubeadm makes, should cost less than the drill's ECDSA one. We did not try it |
| Reads of single objects, mostly the GET before a status | 3% | Only by remembering rights |

The rest is spread over the controllers' creates, bindings and deletes, HTTP/2, and the store's client. Nothing that a gateway may refuse or answer is over a twentieth.
Of 640 requests for tokens, 27 got a 403 because the apiserver had yet to see the pod. Repeating those in the gateway would save each about 0.4 s, so we did not build it.

### Starts before deletions, which was not kept

An operator needs the new pods more than the end of the bad ones. So [a trial](trials/starts-before-deletions.patch) refused a flood's deletions while its namespace's starts found no seat. This is the model, with 1,500 pods on 1,500 nodes and four cores, and three seeds.

| Seconds from the undo | The last pod is made | All are ready | The last bad one is gone | The apiservers were used |
|---|--:|--:|--:|--:|
| As it is | 19 to 20 | 30.1 to 30.9 | The same | 87 to 88% |
| Deletions yield for 1 s | 18 to 20 | 30.0 to 30.9 | 36 to 40 | 71 to 78% |
| That, only once some status has been refused | 18 to 20 | 30.0 to 30.9 | 31 to 32 | 87 to 88% |

Four more variants, and two denser shapes, gained no more than 6%. **Wrong guess:** we expected the new pods to be ready a third sooner. But they compete with the controllers, and not with the deletions.
While the controllers fill the apiservers some start is always refused, so the undo ends one tick of a kubelet after the last pod is made. No order of turns can gain more than the idle 13%.

## 3,000 nodes on one machine

This is bbf081b1 and Kubernetes 1.34.3, on 32 virtual AMD EPYC cores that ran nothing else. Split etcd and Keyspace took turns, three runs each. The host withheld 0.01 to 0.21 cores.
The nodes hold 157,000 watches, and offer 7,500 made-up Events a second beside their pods' own. 3,000 of 6,000 pods crash. With etcd the apiservers also get the gateways' three cores.

```sh
taskset -c 21-30 keyspace-gateway drill --json --nodes 3000 --pods 2 --mounts 20 --crashing-mounts 1 --services 1 --crashing 0.5 --longest-backoff 1s \
  --case events+rollout:45s --recovery 150s --apiservers 3 --control-apiservers 1 --apiserver-memory 40GiB \
  --store-cpus 0-4 --control-apiserver-cpus 13-15 --controller-cpus 19-20 --probe-cpus 31 \
  --gateways 2 --direct events,leases --apiserver-cpus 5-12 --gateway-cpus 16-18    # or --gateways 0 --etcd bin/etcd --apiserver-cpus 5-12,16-18
```

| | The aim | Keyspace | Split etcd |
|---|---|---|---|
| The drill's promises | Kept | Kept in all three | The lease p99 broke one in all three |
| Events stored/s. As many were delivered, within 1% | | 10,882; 10,837; 10,658 | 1,271; 1,517; 1,531 |
| The probes' lease p99, ms | 25 | **27.9; 30.0; 25.5** | 4,948; 1,221; 1,614 |
| All nodes' lease p50, ms | | 7; 7; 9 | 68; 63; 72 |
| Their p99, ms | | 668; 848; 1,090 | 5,014; 1,335; 1,589 |
| Quiet tenant's p99, s | 0.1 | **0.66; 0.87; 1.04** | 10 in each, and 2 to 4% not stored |
| Healthy statuses' p50, s | | 0.09; 0.10; 0.10 | 6.3; 5.1; 5.9 |
| Their p99, s | 1 | **1.14; 1.21; 1.44** | 62; 61; 62 |
| That in the flood's last third | 1 | 0.94; 0.99; **1.52** | 31; 38; 35 |
| Unrelated Deployments that finished | | 13; 13; 12 | 6; 4; 3 |
| Their median, s | | 3.1; 3.5; 3.6 | 5.4; 3.1; 12.9 |
| The slowest, s | 5 | **7.0; 6.2; 9.4** | 70; 82; 80 |
| The undo, s | A quarter of etcd's | **26; 28; 29** | 62; 54; 56 |
| Until the Deployment counted all new pods, s | | 17; 15; 17 | 24; 19; 19 |
| Crashing pods' changes offered/s | | 2,849; 2,766; 2,699 | 1,512; 1,872; 2,090 |
| Status patches stored/s | | 580; 505; 456 | 282; 336; 335 |
| Relists. No watch broke | 0 | **822; 454; 428** | 0; 0; 0 |
| The largest apiserver's peak memory, GiB | | 5.5; 5.3; 4.9 | 13.9; 14.2; 14.6 |
| Cores of the apiservers, gateways and store | | 9.3 to 9.6, 2.3, and 3.5 to 3.6 | 11.9 to 12.2, none, and 4.0 to 4.1 |
| Cores of the drill's nodes, of 11 | | 8.5; 8.8; 9.0 | 3.6; 3.9; 4.3 |
| The p99 of their wait to send a renewal, ms | 100 | **222; 279; 375** | 25; 16; 14 |
| The probes', ms | 10 | 2.2; 2.5; 2.9 | 2,949; 5.8; 1.4 |

No answer was wrong, no node was marked, no renewal failed or was forwarded by a gateway, and nothing was stale at the end. **The undo is 1.9 to 2.4 times as fast as on split etcd, and the aims for statuses, Deployments and the undo are all missed.**

- The undo is as the model has it: the controllers take 15 to 17 s, and it ends 9 to 13 s later, about one tick of a kubelet. A quarter of etcd's time is less than the controllers alone need.
- **The drill's own nodes were still short of cores with Keyspace,** where they got seven times the Events stored and 4,500 refusals a second. So its p99s of all nodes, of the quiet tenant and of statuses hold some hundreds of milliseconds of the drill's. The probes were not starved, so their figures stand.
- We did not trace the relists. A mount whose list passes and whose watch is then forbidden by a later apiserver would count as one.
- The probes' 2,949 ms with etcd is probably no lack of cores. They renew every 2 s, and one that takes longer makes the next late. The check does not tell those apart.
- Crashing pods offered 5 to 6 changes for each patch that was stored. So this is half the tenfold overload that the aims are for.

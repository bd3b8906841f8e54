# When every node reconnects

## The problem

The aim is that 60,000 nodes which all reconnect have their 3 million watches open again in 20 s. Each opening [goes to an apiserver as its caller](served-watches.md#why-no-right-is-remembered), so we took the apiservers for the limit, and set out to ask them less.
Nobody had played the case. The drill now has it, as `reconnected-nodes`. **The gateway's TLS handshakes cost as much as all the apiservers' work.**

## Asking more cheaply

An apiserver's CPU for one request, with 32 at a time and 4,800 of each kind, in three rounds. It was Kubernetes 1.34.3 on etcd, on four cores of a busy machine.

| The question | ms |
|---|---|
| The caller's watch, cancelled at its head, as today. The front proxy's authority has an ECDSA key, as in the drill | 0.64; 0.47; 0.50 |
| That with RSA-2048, which kubeadm makes | 0.49; 0.42; 0.41 |
| With RSA-3072 | 0.79; 0.68; 0.73 |
| With the proxy's own certificate as the authority, so that no signature is checked. So too in the next four | 0.43; 0.42; 0.46 |
| A watch from version 1, which ends at once | 0.46; 0.42; 0.42 |
| A list of the one object | 0.43; 0.39; 0.51 |
| A list of the node's 20 pods | 2.24; 2.16; 2.63 |
| `/version`, refused with 406: the filters alone | 0.30; 0.29; 0.35 |
| A SubjectAccessReview, with a token | 0.58; 0.64; 0.67 |

We had expected a review to be the cheap way. It is the dearest, and no request costs under two thirds of today's. No review takes several objects. So a node costs about 50 × 0.5 = 25 ms, 60,000 need 75 cores for 20 s, and only not asking would change that.

## Not asking

| Option | Most that it could gain | Why not |
|---|---|---|
| Remember each answer for some minutes | One node in twelve comes back to the same gateway, so 8%. Steady renewals are 1,900 a second, or one core | A revoked right would linger, and the gateway would have to log the reads |
| Let a list's answer stand for the watch after it | Half, when a lost gateway's nodes list again | A role may grant one verb without the other. From 1.35 a kubelet makes one request anyway |
| Grant what the node's own pods mount | 25 ms a node would be about 7: nine questions and a list of its pods | That list is the storm that we set out to prevent, 12 GB at full size. And it copies the Node authorizer |
| Answer at once, and ask before the first event | Four fifths | A caller with no right gets 200, and learns when the object changes |
| **Ask for all, and for mounts last** | No CPU. But what a node needs is back after the first fifth of the work | Chosen: see [arriving-nodes.md](arriving-nodes.md) |

So a refusal still holds from the next request. [`trials/unasked-mounts.patch`](trials/unasked-mounts.patch) serves resumed mounts with no question at all. It is unsafe, and bounds what any of these could gain.

## Fifty handshakes

Go's client dials once for each request that finds no connection, and keeps the first that is ready. We [knew that](gateway-faults.md) from nodes with three or four requests. A node with pods has 50.
In a profile of 200 nodes' return, handshakes took 5.3 of the gateway's 8.0 s, and relaying and serving the watches 1.7. For 60,000 nodes that is 1,600 core-seconds, beside the apiservers' 1,500.

Nothing in a ClientHello tells a spare dial from a needed one, and load balancers hide the address. But a spare one that is dropped never returns, while a node that has no connection dials again a second later.
So while five in six finished handshakes were closed without a request, the gateway drops any that has waited a second (`greeting/spares.go`). We had once taken such a rule out, since it would fail the first write of a client among a crowd of different ones. Such a crowd has no spares, so it is not dropped.

The first runs found a bug too. On one core, each handshake found the one place free, so thousands queued in Go's scheduler before all other work. The gateway missed its pulse, and its parent ended it.

| 200 nodes, with the gateway on one core of a busy machine | Watches open again: median | Last | Renewals that failed |
|---|--:|--:|--:|
| Before, two runs | 17; 21 s | 20; 25 s | 157; 233 |
| Dropping alone, after 0.5 s, two runs | 17; 14 s | 20; 19 s | 156; 135 |
| Handshakes yield to their queue | 4.6 s | 9.2 s | 0 |
| That, and dropping after 0.5 s, two runs | 3.4; 3.0 s | 7.4; 7.8 s | 0 |
| That, and dropping after 1 s, as it is now | 4.1 s | 9.3 s | 0 |

In the first three runs the nodes shared the gateway's core. They dialled little faster than it could answer, so few handshakes ever waited a second, and **these runs show no clear gain from dropping.** The lease p99 was 4.4 to 5.1 s in the last three rows.

## Faults with 1,000 nodes

Three drills ran side by side on one machine of 32 AMD EPYC cores, with ten cores each and two in common. The host withheld about two cores in all. Each had 50,000 watches. No answer was wrong, and no renewal failed in a reconnection.

```sh
taskset -c 4-9,30,31 keyspace-gateway drill --apiservers 2 --gateways 2 --gateway-cpus 0-1 --apiserver-cpus 2-9 --direct events,leases \
  --nodes 1000 --pods 1 --mounts 20 --readiness-changes 2 --quiet-events 5 --recovery 40s \
  --case killed-apiserver:10s,frozen-apiservers:25s,restarted-gateway:75s,reconnected-nodes:20s,reconnected-nodes:20s,reconnected-nodes:20s
```

| | An apiserver killed | All frozen for 20 s | A gateway restarted |
|---|---|---|---|
| Watches broken | **0; 0; 0** | **0; 0; 0** | About 50,000, of which the slowest was back in 1.6 s |
| Relists by nodes | 0; 0; 0 | 0; 3; 0 | 35; 27; 30 |
| Lists at the apiservers, by anybody | 135; 136; 138 | 194; 191; 212 | 609; 601; 604, in 80 s |
| Watches at the apiservers | 1,118 to 1,123 | 1,118 to 1,119 | 1,118 to 1,119 |
| The restarted gateway's connections, of 2,000, a minute later | | | 991; 991; 996 |

Before the reconnections both apiservers were confined to two cores, which is a core for 500 nodes, as at full size. They kept their threads for eight. The three variants were switched at run time, always in this order.

| All 1,000 nodes reconnect | As it is | No handshake is dropped | As it is, with mounts unasked (unsafe) |
|---|---|---|---|
| Watches open again: median, s | 15; 17; 19 | 14; 14; 13 | 3.0; 3.2; 3.2 |
| The last, s. The aim is 20 | **32; 35; 36** | 30; 32; 32 | 13; 13; 13 |
| Lease p99, s | **7.1; 7.7; 5.1** | 13; 13; 15 | 8.0; 7.5; 7.2 |
| Relists | 62; 42; 63 | 169; 290; 377 | 129; 183; 91 |
| The gateways' cores in the case's 20 s, of 2 | 1.3; 1.4; 1.1 | 2.1; 1.9; 2.3 | 1.3; 1.3; 1.3 |
| The apiservers' | 1.6; 1.7; 1.6 | 2.2; 2.0; 2.4 | 1.2; 1.3; 1.2 |

**The aim is missed.** Dropping handshakes halves the renewals' wait and saves a third of the gateways' CPU, and the last watch comes 2 to 4 s later for it. After that the apiservers are the limit: their two cores were full for the 16 s of the case that followed the break.
If they stayed so, a node cost them over 60 ms, where we had counted 25. We have no profile of that. So 20 s needs a core for about 280 nodes.

**We were too quick to reject not asking.** It is the only thing that we tried which meets the aim. Of its safe forms, the best is probably to answer at once for what the node's own pods mount, send no object before an apiserver has accepted the watch, and ask at leisure.

An earlier try at these runs gave no figures, since our own timeouts ended every drill.

## One handshake for each node

A node's 50 dials reach the queue together, so taking the newest first made all 50 for one node before any for the next. Every other place now goes to a sweep that skips 48 at a time.
In a test of that order alone, 200 nodes all have a connection within 600 of their 10,000 handshakes. While the sweep finds new nodes, few handshakes are spare and none is dropped, so nobody has to dial again.

At full size each gateway's 18,000 places for connections filled with waiting handshakes, and it paged that it was nearly full. Those give way to new ones, so they no longer count.

## Current before it is open

A resumed mount that waits at the gate misses nothing until its object changes, and the gateway's feed shows when that is. So it then passes (`changedmounts.go`).
We had [rejected that](arriving-nodes.md), since a caller with no right would learn of the change from the moment of its 403. The cure is to try the request early, and drop any answer but a 200. The refused caller keeps its place, and gets its 403 in its turn.
An accepted one is asked twice, so the audit log has it twice. The gateway's feed must be open and reach back to the caller's version. Otherwise the mount just waits.

Answering 200 at once would also make the watches count as open. It would give a node nothing more, and tell a refused caller something untrue, so we left it.

## An apiserver's replay

An apiserver looks through every change of a resource since a watch's version, also for a watch of one object that the gateway cancels at its head. Each node has two watches of its Node, and at full size Nodes change 200 times a second.
When the feed can serve the watch and has 256 changes since its version, the gateway now asks from the feed's own version (`served/replay.go`). If the feed then cannot go on, it asks again as the caller did.

With 6,000 changes of 60 small Nodes, the replay was 23% of the apiserver's profile before, and is gone from it. A watch cost 1.6 to 2.5 ms before and 1.3 to 2.5 after, in six rounds each on a busy machine, so those times show little.
The replay of pods took about 2.5 µs a change at full size, fifty times what it took here. If Nodes' is as dear there, this saves 30 ms a node, as much as all its mounts cost. That is not measured. Pods' watches are not served, and still have their replay.

## With those three

A quiet machine with 32 AMD EPYC cores, 1,000 nodes, and three runs of each build in turn, under the same drill. Two gateways had two cores. Two apiservers had two for the reconnection, and ten for the restart. The nodes had sixteen.
An administrator changed one mounted object each second. No answer was wrong, and no renewal failed. The later build has others' changes too.

| All nodes reconnect | fa530fa4 | 1a35031f |
|---|---|---|
| A changed ConfigMap or Secret reaches its nodes, p99, s | 21; 18; 17 | **3.6; 4.7; 4.1** |
| The last watch is open, s. The aim is 20 | 25; 22; 20 | **23; 22; 23** |
| Lease p99, s | 4.2; 3.1; 2.9 | **2.0; 2.6; 2.2** |
| The slowest renewal, s | 6.6; 4.8; 5.1 | 3.1; 4.0; 4.0 |
| The gateways' cores in the case's 15 s | 1.2; 1.1; 1.1 | 0.9; 0.9; 1.0 |
| Relists | 3; 0; 6 | 2; 1; 6 |
| **A gateway restarts** | | |
| Lease p99, ms | 26; 24; 27 | 23; 19; 28 |
| The slowest watch is back, ms | 745; 489; 606 | 352; 369; 395 |
| Relists | 1; 0; 1 | 0; 0; 0 |

The first row is of the whole run, and is the mounts' passing. The renewals' gain is the sweep's. We did not build them apart, and Nodes changed too seldom here for the replay to matter.
The earlier 32 to 36 s were probably in part those of nodes that shared their cores with the apiservers.

**Opening every watch in 20 s is still missed.** It is the apiservers' two cores, at about 0.9 ms a watch, and their profile is flat: 9% for the front proxy's certificate, 8% for growing stacks, 7% for the collector.

## At full size

In the eighth run all 60,000 nodes reconnected at once. **116 were marked, renewals took up to 29 s, and the last watch was back after 130 to 180 s.** That is one run.

- Each machine of nodes had 100,000 dials to make on eight cores, and none was idle for the first 10 s. 113 of the marked nodes were on two machines, which spent over half their time in the kernel. Real nodes have a machine each.
- Every gateway reached its limit of 18,000 connections, which its 20,000 open files set, though its cores were a quarter idle. The places went to handshakes that waited for those slow nodes. The gateway then closed each new connection, and a node with none makes all its dials again a second later. So we fed the starvation.
- The apiservers were 90% busy throughout, and bound the watches' return.

While handshakes have over a sixteenth of its places, a full gateway now leaves new connections waiting in the kernel. We tried that with 150 nodes on one core, and a gateway with six connections for each, as at full size.
The worst second's lease p99 fell from 9.4 to 6.3 s, and renewals were late for 9 s where it had been 13. Each is one run, on a busy machine. It has not been played at full size.

## What stands in the way

- **Renewals wait for seconds while all nodes reconnect,** since each needs one of its node's 50 handshakes. With the sweep that is two seconds, and each dial still costs both ends a connection. A balancer that passed the node's address would let the gateway give each node one first.
- **At full size about 70 watches a second count as broken with no fault,** of some 1,300 that reach their timeouts. We did not trace them. A clock that gains 50 parts in a million would end a watch 20 ms before its node expects, which the drill counts.
- **When all apiservers restart together, each node still lists seven times.** Six of those are served from shared lists, and cost an apiserver one question each, but their bytes go to every node.
  No apiserver can show that nothing came and went in the gap, since all their histories begin after it. The store could, to a gateway that may read those keys.

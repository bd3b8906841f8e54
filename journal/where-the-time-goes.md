# Where the time goes at full size

## The question

One machine of 32 cores holds 3,000 nodes with their watches, a twentieth of the brief. It is then so full that the nodes themselves send late.
So it cannot say what gives way first when 60,000 nodes hold 3 million watches, write 150,000 Events a second and roll out a crashing image, nor whether the machines then compute, send or wait.

3 million forwarded watches need about 16 apiservers of 32 GiB, and the nodes that hold them 20 such machines. With 12 gateways, 6 stores, the controller manager and the scheduler, that is 56 machines of 8 cores.
A rehearsal on nine machines came first.

## Method

Each machine of nodes played one part, with Kubernetes 1.34.3, TLS everywhere and direct writes:

```sh
keyspace-gateway drill nodes kit pN --parts 20 --probe-cpus 7 --nodes 3000 --pods 1 --mounts 20 --crashing 0.1 --longest-backoff 1s \
  --readiness-changes 2 --quiet-events 5 --case events+rollout:120s --services 0 --only-nodes    # the first part: --services 1, and the operator's work
```

- **It has all the brief's nodes, watches and Events, and a twentieth of its pods.** No machine here has more than 32 GiB, and each apiserver holds every pod. So each node has one pod, which mounts 20 ConfigMaps and 20 Secrets. 4,000 such objects exist.
  6,000 pods get the bad image. One Service has 540 endpoints, and they change about 0.4 times a second.
- A script bound most of the first pods, since the scheduler places about 96 a second among 60,000 nodes. The scheduler alone placed those of the rollout and its undo.
- The machines are virtual. Their traffic passes through a tunnel process of one thread, and a round trip takes 2 ms or more. Their hosts withheld up to 46% of single machines' time.
- Each machine read `/proc/stat`, `/proc/pressure` and its processes' times every second. *Computing* is user time. *Sending* is the kernel's time, which has the packets' and most of the tunnel's, and page faults too. *Disk* is I/O wait. The servers' own metrics say what the waiting was for.
- Each table is of **one run.**

## First run: f6f1f2fb

It failed. 1,757 nodes were marked as not ready, and the rollout was never undone. No answer was wrong, and no renewal failed.
One part's report was lost, so the nodes' figures are of 57,000 nodes. Every server's routers were on the apiservers' machines, as the manual then had it.

| Phase | The limit, and how it is counted | Half the parts | 90% | Last | Why the last were last |
|---|---|--:|--:|--:|---|
| Register, and open 540,000 watches | 27 s: the apiservers' 3,460 core-seconds, on 128 cores | 46 s | 66 s | 66 s | Not traced |
| Start 60,000 pods, with 2.46 million watches | 38 s: 2 ms of an apiserver for each list and watch | 547 s | 569 s | 571 s | All waited for one controller manager, which made 70 to 160 pods a second through a busy apiserver |
| Undo 6,000 pods | 62 s: the scheduler's 96 a second | Never | | Over 180 s | The controller manager's apiserver was minutes behind |

| In the flood | The limit | Typical | Slowest 1% |
|---|---|--:|--:|
| A renewal | 9 ms: four round trips and a sync | 53 to 81 ms | **2,966 ms** |
| An Event | The same, and two more round trips for its stripe's ordering | 88 ms | 1,565 ms |
| Events a second | The 145,000 that were offered | 120,000 stored, 64,000 delivered | |
| A healthy pod's status | 30 ms: a get and a patch, with 12 ms of an apiserver | 293 ms | 5,112 ms |
| Status patches a second | About 5,000, on half the apiservers' cores | **238** | |

| Share of the machines' time in the flood, % | Computing | Sending | Disk | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|--:|--:|---|
| 16 apiservers, with the routers | 56 | 23 | 0 | 4 | 16 | Each held 187,000 watches in 27 GB, at its memory's limit. 36% of its CPU collected garbage. Some task waited for a core 46% of the time |
| 12 gateways | 16 | 27 | 0 | 8 | 49 | The routers. Each tunnel took 0.87 of its one core, for 61,000 packets a second outwards |
| 6 stores | 15 | 24 | 6 | 8 | 47 | Timers, and the routers' answers to recalls. A log write took 1 ms, and an event stripe committed every 41 ms |
| 20 machines of nodes | 39 | 30 | 0 | 7 | 24 | Answers. They sent 99% of renewals within 22 ms of their time |
| Controller manager; scheduler | 7; 26 | 3; 2 | 0 | 2; 3 | 88; 69 | Their apiserver |

**So one kind of machine was busy, and all the others waited for it.** The apiservers' memory was full of watches, so they paused to collect garbage. That reached everybody else in four ways:

1. **Through the store's recalls.** Each get waited for every writing client, and some apiserver was always pausing. A pod's get took 316 ms and an Event's 760, beside commits of 5 to 15 ms.
   On the lease shard, the apiservers' 70 gets a second took 600 ms each, and their health checks as long, so recalls never ceased. Renewals took a mean of 60 ms at the gateways, beside a commit of 6.
2. **Through the routers,** which shared the apiservers' cores. That much of "renewals need no apiserver" was not true.
3. **Through the gateways' seats for statuses.** A patch took 294 ms, nearly all of it waiting for the store. The gates took that for overload, and shrank to 10 seats.
4. **Through the controller manager's apiserver,** which had its share of the nodes' watches. One of its caches fell 60,000 revisions behind, and the parts' own watches of Leases were up to 312 s late. The controller was marking nodes within 44 s of the flood's end.

The rehearsal had shown one more thing. With 150,000 watches at one apiserver, 70% of the gateway's CPU went on looking through 1,500 full connections for one with room.

**Wrong guess.** At 27,000 pods I took an apiserver's 15 GB of heap and stacks to grow in proportion, and expected it to be killed. At 48,000 it had 17 GB, and it lived.

## The next question

Watches are now [served by the gateways](served-watches.md), a [get settles only its key](gets-by-key.md), gateways have [routers of their own](routers-beside-the-gateways.md), and the control plane has an apiserver to itself.
With the apiservers relieved, what gives way next, on the same 56 machines? And does the cluster ride out the loss of an apiserver and of a gateway's machine?

## Second run: 4e81691b, with 45,000 nodes

**No node was marked, every stored Event was delivered, and every rollout was undone,** though an apiserver was killed and a gateway's machine cut off 87 s into the flood. No answer was wrong, and no renewal failed.

Two things spoil it as a measurement:

- Five of the twenty parts ended while they registered, each at one lost answer from a starved apiserver. A kubelet would have tried again, and the drill's nodes now do. The other fifteen played on, with 2.2 million watches.
- The hosts withheld 35% of the stores' time and 28% of the gateways', up to 67% from one machine. They withheld as much before the flood, when those machines used a fifth of their cores. So its times are mostly the hosts'.

| Phase | The limit | Half the parts | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| Register | 20 s | 92 s | 128 s | 137 s | Not traced. The five that ended are left out |
| Start 45,000 pods, counted from the first registration | 48 s | 346 s | 366 s | 374 s | One controller manager, as before |
| Undo 4,500 pods | 47 s | 83 s | 94 s | 99 s | The parts shared one scheduler's queue |

| In the flood | Typical | Slowest 1% |
|---|--:|--:|
| A renewal | 65 to 217 ms | 1,901 ms |
| An Event | 143 ms | 1,008 ms |
| Events a second, before the faults, of about 125,000 offered | 101,000 stored and delivered | |
| A healthy pod's status | 399 ms | 2,294 ms |
| Status patches a second | 911 | |

| Share of the time before the faults, % | Computing | Sending | Disk | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|--:|--:|---|
| Apiservers | 46 | 15 | 0 | 14 | 26 | Each held 3,800 watches. At rest all sixteen took 12 cores. In the flood a quarter of their CPU still collected garbage |
| Gateways, with routers | 20 | 25 | 0 | 28 | 28 | The store. They sent 4.4 packets for each Event |
| Stores | 14 | 22 | 5 | 35 | 23 | Their hosts. A commit of Leases took 64 ms, where it had taken 6 |
| Nodes | 31 | 21 | 0 | 11 | 38 | Answers. Five machines were unused |

- **The lost gateway's 125,000 watches all listed again,** since client-go does that after a failed ping. Its nodes' renewals took 14 to 20 s, of which 16 are the kubelet's wait for that ping.
- **An unrelated Deployment took 35 s, and up to 86.** Its pods' statuses took 0.5 s at the median, so I suppose that it waited behind the rollout's pods in the controller manager and the scheduler, which no gateway can help.
- **The routers beside the gateways saved fewer packets than I had hoped:** 4.4 for each Event, where it had been 5.8. Most are the nodes' own.
- One gateway sent 10,266 connections away while it held 7,800. The emptiest gateway was one that the balancer never chose, so the others went on trying to fill it. That is fixed.

## A smaller question

Neither run says how quick a renewal is on sound machines beside 150,000 Events a second, nor what the routers beside the gateways gain by themselves. That needs the 60,000 nodes and their flood, but no pods:
6 stores, 4 apiservers, 12 gateways and 14 machines of nodes. A few more are started, and those whose hosts withhold most in a short test are left out.

## Events alone: 98e26836

60,004 nodes without pods wrote for 45 s, with nobody watching the Events. The second run had the gateways' own routers killed, so that it used the eight of each lane beside the apiservers. Each is one run.
Every renewal was stored, no node was marked, and no answer was wrong. The hosts of the 37 chosen machines had withheld under 5% in the test, and then withheld about 10% under load.

| | The limit | With their own routers | Without |
|---|--:|--:|--:|
| Events stored a second | 150,000 | 147,600 | 146,500 |
| A renewal at the gateway, mean | 5 ms; 7 without | **18 ms** | 34 ms |
| A renewal at the node, typical | 7 ms; 9 without | **31 ms** | 48 ms |
| Its slowest 1% | | 233 ms | 189 ms |
| An Event at the node, typical | | 75 ms | 87 ms |
| A gateway's packets and bytes outwards, a second | | 38,000 and 16 MB | 45,000 and 25 MB |

| With their own routers, % | Computing | Sending | Disk | Withheld | Idle |
|---|--:|--:|--:|--:|--:|
| Stores | 13 | 20 | 7 | 4 | 56 |
| Gateways, with routers | 21 | 27 | 0 | 11 | 41 |
| Nodes | 35 | 29 | 0 | 10 | 26 |

**The typical renewal waits, and the tail is three machines.**

- Of a typical 31 ms, 6 are the commit, about 12 lie between the router and the commit, and 13 between the node and the gateway. Some task on the nodes' machines was waiting for a core 59% of the time. Once the flood had ended, a renewal took 11 ms.
- On the five gateways whose hosts withheld least, 98.5 to 99.1% of renewals took under 25 ms at the gateway, and all but 0.1% under 50.
- Three gateways lost 30 to 60% of their time to their hosts for some seconds. In those seconds up to a quarter of their renewals took over 100 ms. Hardly any other renewal did.
  Such a gateway shed no Event. It slows Events only when its own loops lag, and they did not. I suppose that the queue was in its tunnel, which needs three quarters of a core, and has one thread.

**What stands in the way.** A gateway cannot see a queue on its own link, so it lets Events fill it ahead of Leases. Renewals' own times would not do as the signal: when the lease shard is slow for another reason, every gateway would shed Events for nothing.
The round trip of its nodes' connections would, and [fan-out](served-watches.md#fan-out-on-a-full-link) already reads that. It is the next thing to build. After it come the 12 ms between a router and the commit, and the 58 ms that an Event waits in six stripes' timers.

## The last question of this stage

The second run lacked a quarter of its nodes, and its hosts were starved. So the whole job has yet to be played on the new design: 60,000 nodes, with the two faults, on the 56 least starved of 60 machines.

## Third run: e3f5abfd, at full size

**No node was marked, and no renewal failed,** though an apiserver was killed and a gateway's machine cut off 90 s into the flood. **But the promise of 100 ms was broken by far, and the drill reported one wrong answer.**

| Phase | The limit | Half the parts | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| Register | 27 s | 61 s | 206 s | 345 s | They waited at the gateways behind the first parts' pods, which were opening their watches. One node could not list its pods for two minutes, so its part was started again |
| Start 60,000 pods, counted from the first registration | 65 s | 305 s | 341 s | 375 s | That part |
| Undo 6,000 pods | 62 s | Over 130 s | | | One part had finished when the drill gave up. The scheduler had half its machine. Every watch and status was right at the final check |

| In the 90 s before the faults | The limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| A renewal, at the node | 7 ms | 129 ms | **3,539 ms** |
| At the gateway | 5 ms | 45 ms, the mean | Under 1 s |
| Its commit | 3 ms | 11 ms | Under 32 ms |
| An Event | 11 ms | 138 ms | 1,589 ms |
| A healthy pod's status, over the whole run | 30 ms | 270 ms | 6,193 ms |
| Events a second, over the whole flood | 153,000 offered | 114,000 stored, 90,000 delivered | |
| Status patches a second | About 5,000 | 1,180 | |

| Share of that time, % | Computing | Sending | Disk | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|--:|--:|---|
| Apiservers | 59 | 22 | 0 | 4 | 16 | Statuses, 8,700 lists and watches a second, and the drill's own watches of Events and Leases. They used up to 24 GB |
| Gateways, with routers | 26 | 31 | 0 | 6 | 37 | **Each tunnel took 0.89 of its one core,** for 42 MB a second outwards. With Events alone it had been 0.74, for 16 MB |
| Stores | 18 | 27 | 7 | 8 | 40 | An event stripe's commit took 55 ms. A pod's get took 50 ms at the apiserver, where it had taken 316 |
| Nodes | 47 | 33 | 0 | 6 | 14 | **Cores.** Some task waited for one 75% of the time |
| Controller manager; scheduler | 30; 45 | 8; 7 | 0 | 22; 1 | 39; 48 | |

**The wait has moved from the apiservers to the path between nodes and gateways.** Two thirds of a typical renewal, and most of the tail, lie outside the gateway. Both ends of that path were full, and this run cannot divide the blame between them.
84,000 watches broke before any fault, in bursts like those of a lost connection, and then listed again. The next run needs twice the machines for the nodes, or for the gateways, one at a time.

What is ours to change:

1. **A gateway does not shed Events when its own link queues,** as [above](#events-alone-98e26836). It refused 16 a second here.
2. **Nodes that arrive are slower than they were.** The first run's parts all registered within 66 s. Here one part alone took 99 s, while others' pods were still starting. The gate for arrivals was seen at its least, 8 seats, with 1,160 requests waiting.
3. **The lease shard had three leaders within a minute** before the faults. The cause was not traced.
4. **Seven watches of Events lost their place,** so 2.4 million stored Events were never delivered. Such a watcher is told that its revision is compacted, and the drill's does not list again.

### The wrong answer

For one pod the drill said, at each of 54 final checks: "the deletion was acknowledged, and a later list has the pod". **I believe that the drill is wrong, but have not shown it.**

Its kubelet takes a 404 to its DELETE for an acknowledgement, and never tries again. As I remember Kubernetes' NodeRestriction, it looks a pod up in the apiserver's own informer, and answers 404 if that has yet to see it.
Some apiservers' informers were far behind: nodes got 403 for their own pods 16,605 times, three of them in that part's last sample. And 596 requests for a pod's token got 404, as 88 had in the first run, before gets by key.
The node's own watch had not brought a deletion either, so the pod had probably never been deleted.

The other explanation is that a get missed a key, or that a delete was lost. No other check of the run saw either, nor did the clients' record of 515,000 calls.
To settle it, the drill must keep a DELETE's 404 apart from a GET's and from a success, and try again after the first, as a kubelet does.

## Whose end of the path?

The third run could not say whether the nodes' machines or the gateways' held the renewals up, and one machine cannot either, since it has no tunnels. So the same job is played with 30 machines of nodes in place of 20, and the same 12 gateways.
If the lease p99 stays at seconds, the gateways' links are the limit. The run also shows whether the drill's wrong answer comes back, now that it tells the two 404s apart.

## Fourth run: 66191a0d

**Most of the tail had been the nodes' machines, or Events ahead of renewals.** This build also holds Events back while a gateway's link queues, so the run cannot divide the gain between the two.
No node was marked, no renewal failed, and no answer was wrong. The drill met 71 [404s of late informers](bugs/a-404-that-deleted-nothing.md), which it would have mistaken before.

| Phase | The limit | Half the parts | Last | Why the last were last |
|---|--:|--:|--:|---|
| Register | 27 s | About 50 s | 259 s | Behind the first parts' pods at the gate for arrivals, as before |
| Start 60,000 pods, from the first registration | 65 s | Not taken | 426 s | The control plane's one apiserver was full, at 150 pods a second |
| Undo 6,000 pods | 128 s: the scheduler bound 47 a second | Over 130 s | | The scheduler. The one unrelated Deployment never left its queue in 249 s |

| Before the faults | The limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| A renewal, at the node | 7 ms | 30 ms | 115 to 254 ms in each 10 s, but 1,073 in the first |
| At the router | 4 ms | 22 ms, the mean | |
| An Event | 11 ms | 240 ms | 0.7 to 2.2 s |
| A healthy pod's status | 30 ms | 320 ms | 0.6 to 1.1 s, and once 7.5 |
| Events a second | 151,000 offered | **106,000 stored** | |

| Share of that time, % | Computing | Sending | Disk | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|--:|--:|---|
| Apiservers | 50 | 17 | 0 | 9 | 23 | Pods' gets of 81 ms and updates of 123 ms. A quarter of their CPU collected garbage |
| Gateways, with routers | 22 | 28 | 0 | 7 | 43 | **Their links, which they called full 90% of the time.** Each sent 38 MB a second, and its tunnel took 0.74 of its core |
| Stores | 14 | 22 | 5 | 20 | 40 | Three hosts, which withheld 66, 31 and 16%. Those had withheld nothing in the test before the run |
| Nodes | 27 | 23 | 0 | 18 | 32 | Answers to their Events |

- **Events now pay for the link.** They need 16 MB a second of it. I take most of the rest to be EndpointSlices, of which one change is 65 MB for each gateway.
- **Leaders stayed on starved machines.** The lease leader went silent on the worst, which is the first 10 s. It was later handed the lead again, to spread leaders, though its peers had called it sick. The pods' ordering leader took 22 ms for a commit.
- **About a fifth of the shared watches were not served,** by their lives at the apiservers. Nodes listed again 400 times a second before any fault.
- **The lost gateway's 220,000 watches took about 50 s to return,** and the lease p99 was seconds for as long.
- Two parts watched and checked at the apiserver that was killed, and it was not started again. That explains their failed final reads, and probably the 248,677 undelivered writes and the 472 stale watches.

## Do the cures hold at size?

Since that run, EndpointSlices are compressed and Events get two thirds of a full link. Leaders leave starved machines, stripes wait only while CPU is short, and a new token's watches are served.
Only tunnels and starved hosts can show whether those bring back 150,000 Events a second. The same machines then show how long 60,000 nodes take to reconnect, which nobody has measured.

The scheduler's 47 pods a second were probably the drill's own doing. A part's pods fit one node in thirty, so it filtered 18,000 nodes to find 600 to score. This time it scores none, and so takes the first that fits.

## Fifth run: 47aa449c

**For the first time most of the rollout was undone: 26 of 30 parts, in 110 s at the median.** No node was marked, no renewal failed, no answer was wrong, and every stored Event was delivered. The lease p99 and the rate of Events were still missed.

17 parts ended while they registered, of [a fault in the gate for lists](bugs/nodes-listed-their-pods-one-at-a-time.md). They were started again under new names, so the cluster also had their 34,000 dead Nodes. Reconnection was not played, since a part plays only one case.

| Before the faults | The limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| A renewal, at the node | 10 ms, since a round trip took 3 ms | 52 ms | 287 to 451 ms in each 10 s |
| An Event | 16 ms | 106 ms | 1.2 to 2.4 s |
| A pod's get; its write, at the router | 6; 12 ms | 23; 49 ms, the means. They were 70 and 109 | |
| A healthy pod's status | 30 ms | 310 ms | 0.7 to 5.7 s |
| Events a second | 152,000 offered | **112,000 stored** | |

| Share of that time, % | Computing | Sending | Disk | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|--:|--:|---|
| Apiservers | 61 | 18 | 0 | 13 | 9 | **Cores.** They bound the undo |
| Gateways, with routers | 25 | 28 | 0 | 15 | 32 | Each sent 18 MB a second, half as much as before. **Yet its tunnel still took 0.73 of its core** |
| Stores | 19 | 28 | 6 | 14 | 33 | Leaders left the two starved machines |
| Nodes | 23 | 19 | 0 | 23 | 35 | Answers, and their hosts |

**The gateways fell into two kinds.**

| Gateways | Link called full | Events a second, each | A renewal at the gateway, mean | Over 100 ms |
|---|--:|--:|--:|--:|
| Six | 11 to 29% of the time | 8,900 to 10,900 | 19 to 23 ms | 0.2% at most |
| Six, three of them on starved hosts | 58 to 100% | 4,400 to 13,500 | 36 to 80 ms | 5 to 21% |

- **Wrong guess:** I had taken bytes for the tunnel's cost. Halving them saved it nothing, so it is packets, and an Event needs a request and an answer at least. Such a link seems to carry about 10,000 Events a second beside the rest.
- On a full link the window swung between 64 KB and 4.7 MB, so the queue kept coming back.
- Gateways share connections evenly, but not work. One with a full link sends nobody to one with room.
- The lost gateway's watches were back in 4 s at the median and 12 s at the p99, from when each broke. That p99 had been 32 s. The lease p99 was seconds for 20 s, of which 16 are a kubelet's wait for its ping.

## Lists for 32 apiservers

One machine cannot show whether 32 apiservers that all list 2.4 million pods fill the stores' links evenly, nor whether their watches stay current through the loss of a store and a zone. That takes 20 stores, since five stripes then have 15 links of their own, and 32 machines of routers.

## 120,000 nodes and 32 apiservers

This is the store's own drill, `largest-cluster`, on d5cdae5e: 2.4 million pods, 18,000 pod writes and 150,000 Events offered a second, for ten minutes. A store lost power at 150 s, a zone was cut off for 30 s at 360, and all apiservers listed anew at 440.
**It missed every target of speed, and by more than [the earlier runs](the-largest-cluster.md) did.** No answer was wrong, no node was declared dead, and no pod was lost.

| | The limit, or the target | Best part | Half | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| An apiserver's pod watch, p99 | 1 s | 1.6 s | 44 s | 365 s | **Their hosts.** The four that lost under 7% of their time were 2 to 5 s late, and the five that lost 28% or more were over 140 s late |
| Its list of all pods | 38 s, by the stores' links | Not done in 193 s | | | None began again. Each had listed 15 to 25 GB of all resources when the drill ended |
| Lease p99 | 100 ms | 129 ms | 134 ms | 266 ms | The lease stores' hosts withheld 41% |
| Events stored a second, by all | 150,000 | | 105,000 | | See below |

| Share of the time before the faults, % | Sending | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|---|
| 5 stores of Leases and the pods' order | 18 | 41 | 30 | Their hosts |
| 15 stores of stripes | 23 | 18 | 40 | **Two tunnels.** Leaders had left the starved machines, and two stores sent 61,000 and 63,000 packets a second, with their tunnels' thread 95% busy. Seven others sent 11,000 or fewer |
| 32 apiservers' machines | 24 | 19 | 30 | One router's merging of pods |

- **A router merges a shard's changes on one thread,** at 55 µs each, so 18,000 a second need a whole core. Any time that a host withholds becomes lateness. That must be spread over cores, or made cheaper, before the first row can hold. **[That was a wrong guess](a-watch-that-cannot-catch-up.md).**
- During the lists a stripe's store sent 75 MB a second, where its link can carry 400. The default shard's three sent 118 to 231. So the lists were not bound by bytes. They shared the tunnels with the flood's packets, and the routers' cores with the watches.
- 19 parts each counted one write as never delivered. As many had a pod watch that was still behind when their apiserver restarted, and the drill counts one for a watch that does not reach its revision in time.
- The earlier runs stored 149,000 Events a second, on other hosts. This run cannot tell whether the hosts or the changes since then cost the rest.

## Two last questions of this stage

1. Six of twelve gateways had full links. With twenty, does the lease promise hold at 150,000 Events a second?
2. Has the store become slower at 120,000 nodes? f84e26c8 and the present build each play a minute of that load in turn, on the same 52 machines.

The second was not played: the time went on [a failed test](bugs/a-contended-swap-on-a-slow-network.md).

## Sixth run: fc4a5772, with twenty gateways

**The gateways stored 140,000 Events a second, and 17 of the 20 kept the lease promise. The nodes still saw a p99 of 160 to 310 ms, and no undo finished in 150 s.**
No node was marked, no renewal failed, no answer was wrong, and every stored Event was delivered. Five parts were still checking when the machines were given back, so the nodes' figures are of 50,000.

| Phase | The limit | Half the parts | Last | Why the last were last |
|---|--:|--:|--:|---|
| Register | 27 s | 52 s | Over 260 s | Thousands of other nodes' mounts waited at the gate for arrivals. No list waited, and no part ended |
| Start 60,000 pods, from the first registration | 65 s | About 230 s | 428 s | Those parts |
| Undo 6,000 pods | 3 s: 53 ms of an apiserver for each, on 120 cores | Over 150 s | | **Not traced.** Its new pods began to start about 100 s late |

| Before the faults | The limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| A renewal, at the node | 7 ms | 36 ms | 162 to 311 ms in each 10 s |
| At the gateway | 5 ms | 28 ms, the mean | Under 100 ms at 17 gateways. The hosts of the other three withheld 27 to 42% |
| An Event | 11 ms | 85 ms | 0.4 to 1.2 s |
| A healthy pod's status | 30 ms | 500 ms | 0.9 to 5.5 s |

| Share of that time, % | Computing | Sending | Disk | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|--:|--:|---|
| Apiservers | 63 | 18 | 0 | 12 | 7 | **Cores.** They had the most starved hosts, to spare the nodes |
| Gateways, with routers | 19 | 25 | 0 | 15 | 40 | The store. Their links were called full 19% of the time |
| Stores | 17 | 25 | 6 | 17 | 34 | A renewal took 28 ms at the routers, and an Event 69 |
| Nodes | 28 | 22 | 0 | 14 | 36 | Answers |

- 7,000 Events a second suit a gateway on these links. With that, nearly all of a typical renewal lies between the router and the store.
- **The final check found 13,984 watches closed or out of date, and 303 pods with an old status.** The undo was still under way, and one apiserver's watch of Leases was 154 s late. The drill does not say which watches were closed and which were behind, so a stale served watch is not ruled out. The fifth run, whose undo ended, had none.

**What stands in the way,** in order:

1. The apiservers' CPU, for the statuses, registration and probably the undo.
2. Hosts that withhold a third of a machine. No run here has had none, so the promise cannot be shown on these machines until nodes leave a gateway whose link is full.
3. The 28 ms of a renewal at the routers, where two round trips and a sync take 5.

## Has the store become slower at 120,000 nodes?

That question is still open, and only machines whose packets are dear can answer it: on one machine the two builds differ by 8%, and at full size they differed by 30%, on different hosts.
f84e26c8 and fa530fa4 each play a minute of `largest-cluster` in turn, on the same 20 stores and 32 machines of routers. Profiles of the second show what the routers' merge spends there.

**No: the builds' ranges overlap.** Each row is one run of 45 s, with two pods for each node and no other objects. The hosts withheld 14 to 18% from the stores and 18 to 27% from the routers. Two to four of the 32 parts had not ended when their run was stopped, and are left out.

| In their order | Events stored, of those offered | Write p50; p99, ms | Lease p50; p99, ms | A pod's write, p50, ms | Pod watches' p99, s | A store's packets outwards, a second |
|---|--:|--:|--:|--:|--:|--:|
| fa530fa4 | 97.8% | 190; 807 | 11.5; 98 | 76 | 31 | 14,000 |
| f84e26c8 | 84.0% | 322; 737 | 14.2; 86 | 212 | 29 | 10,000 |
| fa530fa4 | 95.9% | 180; 1,057 | 14.6; 66 | 105 | 28 | 14,000 |
| f84e26c8 | 97.9% | 222; 508 | 31.5; 91 | 317 | 20 | 9,000 |

The new build's typical write is quicker, and its slowest are slower. **That tail is leaders that piled up.** Three stripes had their leaders on one machine, whose tunnel was then 90% busy, and their round trips took 180 to 198 ms where others' took 71.
They had [left machines](leaders-leave-slow-machines.md#stripes-piled-up) that were only a little slower. Pod watches are as late in both builds, so that was the hosts and the router's merge, and no regression.

## Seventh run: what was behind, and do nodes leave a full link?

The sixth run left two things that only its size shows. The drill now says which watches are closed and which are behind, and when each step of an undo was taken. And a gateway whose link stays full now sends nodes to others. The same 74 machines play the same job.

**On 12a5521c no undo ended, and this time the cause was found: every apiserver that nodes use had a cache of pods that was minutes behind.** No answer was wrong.
96 nodes were marked after the gateway's machine was cut off. That was my slip: my script had lost the manual's settings for the kubelets' pings, so they left after 45 s and not 16. The run was ended before its last check.

| Phase | The limit | Half the parts | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| Register | 27 s | 35 s | 42 s | 43 s | The drill's own tokens. It had been over 260 s |
| Start 60,000 pods, from the first registration | 65 s | 367 s | 428 s | 440 s | The gate for arrivals, which opened 2.4 million watches |
| The undo's new pods are bound | 3 s | 36 s | 51 s | 51 s | The controller manager and the scheduler, whose own apiserver was current |
| They run | | **None in 150 s** | | | Their nodes had not heard of them |

| Before the faults | The limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| A renewal | 7 ms | 31 ms, the mean at the gateways | 71 to 108 ms in the median part's median second |
| An Event | 11 ms | 110 ms, the mean there | 0.3 to 0.7 s |
| Events a second | 152,000 offered | 139,000 stored | |

| Share of that time, % | Computing | Sending | Disk | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|--:|--:|---|
| Apiservers | 68 | 19 | 0 | 5 | 8 | **Cores.** In one's profile, 28% replayed pods' changes for watches that reopened, and 14% wrote statuses |
| Gateways, with routers | 23 | 26 | 0 | 6 | 45 | The store. They sent 185 connections a second to each other |
| Stores | 20 | 27 | 2 | 13 | 38 | Two hosts, which withheld 27 and 37% |
| Nodes | 36 | 26 | 0 | 8 | 30 | Answers |

| Second | The store's revision of pods, in thousands | The fifteen caches' |
|--:|--:|--:|
| 88 | 495 | 388 to 431 |
| 165 | 722 | 419 to 527 |
| About 310 | 1,246 | 523 to 640 |

So the trouble fed itself. The kubelets never saw their pods deleted, so those went on crashing, and their 1,900 statuses a second kept the caches behind. That is also what the sixth run's 13,984 watches must have been: behind with their apiservers, and not stale in the gateway.
[Statuses now wait for the caches](statuses-wait-for-the-caches.md).

**Moving nodes had a price that I had not counted.** A node's watch of its pods resumes from its last bookmark, which is half a minute old on average. The apiserver then tests every pod's change since against that one node: 60,000 of them, at about 2.5 µs each.
So each move cost about 150 ms of an apiserver, five times as much as its other 45 watches. When all nodes reconnected after this flood, 25 of the 27 core-seconds in a profile were such replays.

## Eighth run: do the caches keep up?

One machine has no sixteen caches to outrun, so only the same job can show whether [the ceiling on statuses](statuses-wait-for-the-caches.md) lets the undo end. It first plays all nodes' reconnection, on a calm cluster.
Beside it, on 52 other machines, the 120,000 nodes play their ten minutes again, now that stripes' leaders stay spread and [late watches and lists need fewer round trips](pushing-changes.md).

**On 7b1d0380 the caches kept up through the flood, and all 150,000 Events a second were stored for the first time. Then the two faults set off another circle, and no undo had ended after 80 s,** when I stopped the run. No answer was wrong.

| Phase | The limit | Half the parts | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| Start 60,000 pods, from the first registration | 65 s | 287 s | 323 s | 324 s | The gate for arrivals |
| All nodes reconnect, until every watch is back | 20 s | 156 s | 171 s | 171 s | The apiservers' cores, which were 89% busy or withheld at first, and 79% later |

| Before the faults | The limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| A renewal, at the gateway | 5 ms | 18 ms, the mean | Under 100 ms, which 0.36% passed |
| At the node | 7 ms | | 72 to 142 ms in the median part's median second |
| An Event | 11 ms | 69 ms, the mean at the gateways | 0.15 to 0.44 s |
| A pod's PATCH, at the gateway | 20 ms | 116 ms, where it had been 357 | |
| Events a second | 153,000 offered | **151,000 stored** | |

| Share of that time, % | Computing | Sending | Disk | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|--:|--:|---|
| Apiservers | 59 | 18 | 0 | 7 | 15 | 860 statuses a second, and the new pods' mounts. No cache was over 15,000 revisions behind at three looks, and at one look all were within 2,000 |
| Gateways, with routers | 21 | 25 | 0 | 9 | 45 | The store |
| Stores | 20 | 27 | 2 | 8 | 43 | |
| Nodes | 30 | 24 | 0 | 11 | 34 | Answers |

- **The circle.** The lost apiserver's and gateway's watches of pods made a few caches late. This build left such an apiserver, and moved its watches after 10 s. Their replays made the next ones late, and so 1,200 watches a second went round, with three fifths of a profile in replays.
  [They now stay for a minute](an-apiserver-that-lags.md#moving-watches-went-round) while pods change quickly.
- **Reconnection broke a promise: 116 nodes were marked,** and 292 renewals failed. For 50 s renewals took up to 29 s. Each node dials once for each of its watches, so the gateways held 18,000 connections, their limit of files, for 6,000 callers.
  The gateways had a third of their cores idle. The nodes' machines were 80% busy or withheld, with 2,000 nodes' handshakes each, which real nodes would not share. So the run cannot say how much is ours.

### 120,000 nodes, beside it

A store lost power at 141 s, a zone's stores were cut off for 30 s at 351, and all apiservers listed anew at 440. No answer was wrong, no node was declared dead, no pod was lost, and no list began again. The figures are the 32 parts' own.

| | The target | Best part | Half | Last | Earlier, on d5cdae5e | Why the last were last |
|---|--:|--:|--:|--:|--:|---|
| An apiserver's pod watch, p99 | 1 s | 3.6 s | 17 s | 133 s | 1.6 to 365 s | A watch is one TLS connection of 330 MB a second. Its writer and its reader each need nearly half a core, so it catches up slowly |
| Its list of all pods | 60 s | 218 s | 233 s | 262 s | Not done in 193 s | They shared the stores' tunnels with the flood |
| Lease p99 | 100 ms | 74 ms | 78 ms | 165 ms | 129 to 266 ms | Five parts passed 100 ms |
| Events stored a second, before the faults | 150,000 | | All | | | |
| In the whole run | | | About 121,000 | | 105,000 | See below |

| Share of the time before the faults, % | Computing | Sending | Withheld | Idle |
|---|--:|--:|--:|--:|
| 20 stores | 17 | 25 | 10 | 46 |
| 32 apiservers' machines | 30 | 28 | 10 | 32 |

- Leaders now stayed spread until the faults: no machine led more than two stripes of Events.
- **The dead store's set could not carry its load on two machines.** Their tunnels also sent the snapshots that healed it, and one's host withheld half its time. Leaders there fell silent for over 350 ms and changed 25 times in two minutes, and for half a minute the shard stored a third of the flood.
  The guard against circling looks at late ticks, and a full link makes none. It should look at that too, but a longer wait for a leader slows real failovers, and I had no second run to try it with.
- Each part counted one or two writes as never delivered. The drill counts one for each watch that has not reached its revision when the apiserver restarts, or when the run ends, and the eleven parts with two were mostly those whose watches were latest.

## Ninth run: does the undo end?

The same 74 machines play the flood, the two faults and the undo once more, with both cures.

**On bbf081b1 all 30 parts' rollouts were undone, in 46 s at the median, through both faults.** No node was marked, no renewal failed, no answer was wrong, and every stored Event was delivered. At the end no watch was closed or behind, and no status was old.
**The lease p99 was 210 ms over the case, so the promise of 100 was still missed.** An apiserver was killed 95 s into the flood, and a gateway's machine was cut off for a minute at 104 s.

| Phase | The limit | Half the parts | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| Start 60,000 pods, from the first registration | 65 s | 297 s | 320 s | 326 s | The gate for arrivals |
| Undo 6,000 pods | 3 s | 46 s | 54 s | 77 s | Not traced. Every new pod was made within 25 s, bound within 34 s and started within 52 s |

| Over the case, with both faults | The limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| A renewal, at the node | 9 ms, since a round trip took 3 | 20.5 ms | **210 ms** in the flood, and 153 with the undo. The lost gateway's nodes took 16 s |
| At the gateway, before the faults | 7 ms | 20 ms, the mean | Under 100 ms, which 0.31% passed |
| An Event | 14 ms | 68 ms | 373 ms |
| Events a second | 152,000 offered | **147,000 stored** | |
| A healthy pod's status | 30 ms | 137 ms | 1.3 s |
| A crashing pod's | | 4.6 s | 24 s. 5,550 changes a second became 930 patches |
| An unrelated Deployment, of nine | 2 s | 8.6 s | 40 s |

| Share of the time before the faults, % | Computing | Sending | Disk | Withheld | Idle | What they waited for, or did |
|---|--:|--:|--:|--:|--:|---|
| Apiservers | 52 | 21 | 0 | 5 | 22 | Statuses and mounts. Their caches were within 18,000 revisions of each other, and 34,000 just after the faults |
| Gateways, with routers | 18 | 25 | 0 | 8 | 49 | The store |
| Stores | 20 | 28 | 2 | 5 | 45 | Round trips. With six stores, the lease leader's machine also led a stripe of Events |
| Nodes | 27 | 24 | 0 | 9 | 40 | Answers. They sent 99% of renewals within 13 to 18 ms of their time |

The operator's own calls at the nodes' address failed 18 times in 814, and were slowest at 30 s. I take that to be the gateway that was cut off. The report also calls the case not recovered, with nothing overdue, probably since the killed apiserver was never started again.

**What stands in the way,** in order:

1. **The lease tail lies between node and gateway.** 99.7% of renewals were under 100 ms at the gateways, while the median part's second had a p99 of 50 to 130 ms. Both ends have a tunnel of one thread, and hosts that withhold a tenth. A run on real links would tell whether anything of ours is left.
2. **A watch of pods that reopens costs an apiserver a replay of all pods' changes.** That bounds how fast nodes can move, and made reconnection take 171 s. Only a gateway that knew each node's last change could spare it, and that needs a feed of all pods.
3. **The undo waits for the controller manager and the scheduler,** for 34 of its 46 s.

## Tenth run: do all nodes reconnect unmarked?

Since the eighth run, a gateway at its limit of files lets new connections wait, where it closed them. Only 60,000 nodes reach that limit. The same build plays their reconnection, and then the flood and the undo for a second time.

**Eight nodes were still marked, where 116 had been, and the last watch was back after 78 s.** For 50 s renewals took 15 to 35 s, and 241 failed. The drill's own nodes were starved then too, so this still does not divide the blame. It is one run of each.

| Until a watch was open again | The target | Half | 99% | Last |
|---|--:|--:|--:|--:|
| 3.8 million reopenings | 20 s | 18 s | 57 s | 78 s |

The flood that followed stored 151,600 Events a second, with a lease p99 of 97 ms for all nodes and 114 for the probes. I set the faults late by mistake, so both fell in the undo's first seconds, and that p99 had little of them.
**The undo then took 128 s at the median, and 96 to 152,** where the ninth run's took 46. New pods were bound within 49 s and seen within 57, but started up to 148 s late, beside 40,000 refusals by 403. I take that to be apiservers whose authorizers were behind, after the faults' replays. I had no metrics of this run.
All were undone, no answer was wrong, and nothing was stale at the end.

# Making clients leave a bad router

All times here are from four cores of a machine that was busy with other work, so they are only indicative.

## The problem

etcd's client spreads calls over every endpoint whose connection is open, however many fail there. We had tested routers that die, and routers that come back. We had not tested one that stays bad.

| Three machines, each in a network namespace | Before, one run | After, three runs |
|---|---|---|
| A lease router is stopped with SIGSTOP, under kube-apiserver 1.34.3 with 300 nodes | 893 of 2,490 calls failed. All nodes went unheard for 40 s, and 68 were marked not ready | 16, 17 and 16 of about 2,414 failed, and the slowest took 1.1 s. No node was marked |
| A lease router's machine loses the other two. 100 puts a second, from 15 to 35 s later | 1,000 of 2,001 failed | None failed |

Only a closed connection moves that client. So somebody must judge the router, and close it.

## A frozen router

It cannot act, so its supervisor does.

| Option | Verdict |
|---|---|
| Poll its `/livez` | That answers in a deadlock. It also fails for a lapsed certificate, a firewall or a lack of files, none of which a restart mends |
| Send it a real request | Needs the shard, so a shard that is down would end every router |
| **It writes to an inherited pipe ten times a second, after taking the locks of its writes and its watches** | Chosen. The pipe cannot fail apart from the process |

The danger is a starved machine, where a plain timeout would end healthy routers, and their restarts would starve it more. There are three guards.

1. The supervisor counts its own looks, not the clock, and reads the pipe without a deadline. A read with a deadline can time out without trying, if the reader was paused.
2. A look does not count if a thread of the router is runnable. Only a fifth of its time on a core counts then, so one that spins goes after 5 s, and one that gets no core never does.
3. Patience doubles from the fourth ending in a row. A router that always seems frozen, as in a swap storm, is ended 14 times in the first hour.

The second guard matters. A router at the lowest priority, on one core with 64 busy loops, was ended in three runs of three without it, and in none of five with it.
That test first passed without the guard too: a killed process needs a core even to die, so it still had its pid. The test now ends the loops before it looks.

We considered sparing a router whose siblings are frozen too. But one bug can deadlock them all, and ending them is then the cure.

The last put that failed was sent 1.05 s after the freeze. The calls that the router held fail, since no client repeats a write.

Not covered: a deadlock that spares those two locks, a router that was started by hand, and one whose threads the kernel cannot end.

## A router that is cut off

It can act, but must tell "I cannot reach the shard" from "the shard is down". So it asks a few other routers of the same port, and gives way to one that reaches all that it does, and more.
"One more group" alone would let two routers that each lack a different stripe both leave.

**At first a router listed the groups that it did not reach.** So one whose file lacked a shard seemed to reach it. A machine that a restore had left behind still knew of a shard that had been split off since the backup,
and its router sent every client away, saying that another reached that shard. The same could happen in a split, while only some routers know the new shard and it has no leader.
A router now lists what it reaches. `TestAMachineFromBeforeARestoreDoesNotSpreadItsFile` found this, in the runs where the door shut before the cluster was ready.

**Our first plan missed the reported case.** There the whole machine is cut off, so nobody can be asked. "Leave unless a sibling says that the shard is down" fails the other way: with the event shard down and
the other event router's machine gone, the last router would leave. It would then not answer the apiservers' probes of that shard, and they would be restarted. So a router leaves unasked only if most machines
of the default shard are silent to a TCP dial. It cannot tell that from their having vanished, and then leaves wrongly. But no apiserver works then anyway. The cost is that calls wait for their deadline where
they would have got `no leader`, and that the surviving replica's serializable reads are out of reach.

A client on the router's own machine has usually been given only that machine's routers. It is sent away only if one of those is better.

| How to keep clients away | Verdict |
|---|---|
| Close the listener | gRPC backs off for up to two minutes, so clients would stay away that long after the cure |
| gRPC's health service | etcd's client does not ask it |
| **Drain, and then withhold the HTTP/2 greeting. After 5 s greet and drain in one write** | Chosen. The client uses no connection before the greeting, counts the drained one as a success, and is served the moment the door opens |

| The last put that failed was sent after | One run each |
|---|--:|
| A cut both ways between the router and all replicas | 1.63 s |
| A cut towards the replicas alone | 1.65 s |
| Its machine is cut off from the other four, with TLS | 1.54 s |

One second of that is the usual wait before a replica counts as silent, and half a second is for the verdict to stand.

Under two real apiservers, with 20 nodes that renew every second beside 2,000 Events/s, 11 of 300 renewals failed in a freeze and 7 of 300 in a cut. No node was lost, with a grace of 10 s.
The drill of kubelets, whose nodes retry, ran three times with 300 nodes, no gateway, the FlowSchema and `--pause leases-router`. It stored every renewal and lost no node.
The lease p99 was 33, 29 and 117 ms, so the last run broke the promise of 100 ms. A second of frozen calls is close to 1% of a minute's renewals.

**What it costs.** A client that knows only the cut-off router now waits, even for a stripe that this router still reaches. Two fault tests aimed such a client at a misled router on purpose.
They now hide the routers from each other, which keeps their traps as sharp as they were.

## The calls that it had taken

Under a real apiserver [the slowest renewal took 4 s](renewals-through-four-faults.md), and we first read that as clients leaving late. They had left after 1.6 s.
But the calls that the router already had went on waiting for a majority: 1 s until the leader counted as silent, and 3 s more. A kubelet repeats a renewal only once it has failed.
Our test had timed when the last failed put was *sent*, so it could not see this.

Now a router ends that wait once every door to the group is shut. A write that was sent is still held until it can no longer be appended.

| The last put failed after | Before | Now |
|---|---|---|
| A cut both ways | 3.2 to 4.0 s, under the apiserver | 1.5 to 1.7 s, in four runs |
| A cut towards the replicas, with their beacons still arriving | 3.6 s, in one run | 2.0 to 2.1 s, in three |

The second row needed more, since the router still heard a leader. Our first idea was to pass over every replica that has not heard the router for a second, for as long as the door is shut.
But an idle link pings only once a second. Among many stripes one would always look deaf, and the door might never open. So the router hangs up on such replicas once, as the door shuts.

The cost: a cut that heals after 2 to 4 s now fails calls that would have been late.

## Routers that left for one busy stripe

On 92 separate machines, the one-core machines of some event stripes were full. Their leaders were late for some routers and not for others. Six routers at once closed their unified ports, and a minute later twelve did, along with ten event routers.
They opened again after 0.3 to 0.9 s. The unified port's clients also renew Leases and watch pods, so a flood of events had reached both.

| Option | Verdict |
|---|---|
| Never leave for a bulk shard | A router that is cut from one for good would fail a share of its calls for good |
| Let every verdict stand longer | Renewals would wait longer at a router that is really cut off. And among a hundred stripes, a different one can be late at every look |
| **A stripe or a bulk shard is a reason only once that same group has been out of reach for 5 s** | Chosen. A router that reaches nothing of its port, or lacks any other group, leaves as soon as before |

# Faults on either side of the gateway

## The problem

No node may be marked as not ready when one of several gateways or apiservers dies or freezes, or the store loses a part.

## Choices

A probe needs a second to call an apiserver frozen, and in turns half of that second's renewals would go to it. So each request goes to the apiserver that owes the fewest answers of its kind.
A frozen one owes the most after a request or two. Those fail when its connection misses a ping, within 4 s, and the kubelet tries again. Sending them on to another apiserver would be quicker, but could apply a write twice.

Probes only rank the apiservers. If all fail them, all are still used, since a default shard that is down fails `/readyz` while Leases still work.

## What the drill shows

One run each of `keyspace-gateway drill --nodes 300 --events 1500`, on four cores of a very busy machine, so the times are only indicative. No run had a wrong answer.

| Fault | Renewals stored | Their p99; the slowest | Nodes marked |
|---|---|---|--:|
| One of two gateways is killed | All | 37 ms; 56 ms | 0 |
| One of two apiservers freezes | All, two of them at the second try | 25 ms; 3.9 s | 0 |
| The event shard has no quorum | All | 25 ms; 40 ms | 0 |
| A lease router freezes | All | 709 ms; 1.1 s | 0 |
| **One of two gateways freezes for 70 s** | 2,192 of 2,265 | 43 s; 50 s | **92** |

## A frozen gateway

A frozen gateway cannot close its connections, and client-go takes 45 s to give one up. That was the last row. Something else must close them.

| Who | Verdict |
|---|---|
| The load balancer, or the pod's liveness probe | Both are the operator's to set up, so the default was not safe |
| A thread of the gateway | SIGSTOP and a stuck collector stop it too |
| A child that watches the gateway | Nobody would start another, and in a container the first process cannot be killed from inside |
| **A parent, with the watchdog of [routers](leaving-a-bad-router.md)** | Chosen. It has the same guards against a starved machine |

The parent replaces only a process that it has ended itself. After any other end it exits too, so bad flags fail as before, and a crash is left to whatever restarts the command.
It does not hold the listening socket: a refused connection sends a node to another gateway at once. `TestNodesLeaveAFrozenGateway` now passes with its limit of 2 s unchanged.
The drill's `--pause gateway` strikes the child, and the test checks that connections broke, since pausing the parent would harm nobody.

## Every fault, in both modes

One run each, after [the loops](gateway-loops.md), of `keyspace-gateway drill --nodes 1000 --events 4000 --renew-every 3s --flood 10s --gateways 2` on five cores of a busy machine.
That is about eight times what forwarding stored there. A pause lasted 8 s. In all 24 runs every renewal was stored, no write was delivered twice, none that was refused was applied, and none that was acknowledged was lost.
The runs are shorter than the grace of 40 s, so the evidence that no node would be marked is the slowest renewal, in ms:

| Victim | Direct, killed | Direct, paused | Forwarding, killed | Forwarding, paused |
|---|--:|--:|--:|--:|
| A gateway | 202 | 1,688 | 453 | 1,556 |
| One of two apiservers | 43 | 54 | 196 | 4,489 |
| The lease leader | 147 | 181 | 143 | 340 |
| A lease router | 33 | 1,229 | 465 | 1,679 |
| The event leader | 49 | 88 | 514 | 399 |
| An event router | 40 | 98 | 295 | 334 |

## A slow shard made every gateway unready

`TestNodesOutliveBadRouters` failed once through gateways, while the machine's disk made every shard slow. An apiserver's `/readyz` checks each shard, and took over the second that the gateway allows.
So every gateway failed its own `/readyz` together, and a load balancer that is set up as the manual says would have reset all nodes. Direct writes stopped too.
The gateway now asks twice. The answer without the store's checks decides whether an apiserver is ready, and the full one only ranks it.

## At 15,000 nodes

Each column is one run on 32 quiet cores, with two gateways and two apiservers. The five faults came 4 s apart in one flood of 24 s, and each stayed. Each figure is the lease p99 of the worst second after it, in ms.
Every renewal was stored, and no answer was wrong. The runs are again shorter than the grace.

| Victim | Direct, killed | Direct, paused | Forwarding, killed | Forwarding, paused |
|---|--:|--:|--:|--:|
| The lease leader | 76 | 205 | 63 | 207 |
| A lease router | 31 | 1,065 | 31 | 1,311 |
| The event leader | 29 | 77 | 29 | 34 |
| An apiserver | 210 | 32 | 245 | 3,539 |
| A gateway | 4,080 | 5,472 | 6,226 | 6,029 |
| The slowest renewal of all | 4,588 | 6,717 | 6,619 | 6,128 |

## The storm after a gateway dies

The slowest renewal had been 3.3 s, but the drill's nodes then paused before they watched again. A reflector does not, and Go's client dials once for each request that finds no connection.
So 7,500 nodes now make three or four handshakes each, at once, and throw all but one away. That also fills the nodes' own cores, which sent 140 to 390 ms late.

One run each, on four busy cores. The first two rows had 2,400 nodes, and the others 2,000 and another division of the cores.

| Order of handshakes | Lease p99 | Slowest |
|---|--:|--:|
| First come, first served | 4.8 s | 5.9 s |
| **Those that have begun, and then the newest** | 2.2 s | 4.9 s |
| The same | 2.4 s | 3.8 s |
| That, and those that have waited a second are dropped | 1.8; 1.6 s | 2.4; 2.6 s |

A renewal that falls due dials anew, so the newest are the renewals. Those that fell due in the storm's first moment are buried, and they are the tail.
Dropping is in the commit "Drop handshakes that have waited a second". We took it out, since it would fail the first write of any client that connects together with thousands of others, and still misses the promise.
For a like reason, handshakes that have waited 2 s then got every other place. Of these runs, only forwarding's with kills had that.

At full size the spare connections passed the limit on open files, and the gateway closed the newcomers: 8 renewals failed all five tries. It now drops the oldest waiting handshake instead, and none failed in the four runs above.

## Passing a silent router or apiserver

Counting the answers that a server owes was too slow a sign: a frozen one went on getting requests whenever the other owed as many. The gateway now also keeps how long each has given no answer.
A renewal avoids a router that has been silent for 20 ms, and an apiserver after 10.

We had ruled out sending a write twice. But a direct renewal is a swap on one revision, so two tries cannot both be applied. After 30 ms of silence it also goes through a router that is not silent.
If that try finds the key changed, and holding the very bytes that it would write, the first was applied. While all routers are silent nothing is sent again, so a slow shard gets no more load.
Forwarded renewals are still sent once, since an apiserver's webhooks and audit log would see both.

These had 750 nodes that renewed every second, on seven busy cores, with the data in memory. The two changes for routers were not measured apart.

| | Runs | The worst second's p99 | The slowest | Updates that failed |
|---|--:|--:|--:|--:|
| A lease router freezes, before | 1 | 234 ms | 1.2 s | 7 |
| **After** | 2 | 17; 11 ms | 110; 36 ms | 0 |
| One of two apiservers freezes, forwarding, before | 1 | 3.2 s | 3.7 s | 12 |
| **After** | 1 | 2.8 s | 3.8 s | 6 |

## The storm again

At 15,000 nodes, handshakes were 57% of the surviving gateway's profile, and no connection overflowed the listener's queue. The nodes' own cores were full too, and they sent 344 ms late.
Two runs each, in which one of two gateways was killed under 4,000 nodes. The gateways had two busy cores.

| | Lease p99 | Slowest |
|---|--:|--:|
| Overdue handshakes get every other place | 2.3; 2.8 s | 5.9; 5.2 s |
| **They get one in eight,** since most are a node's spare dials | 1.4; 1.2 s | 6.5; 4.6 s |
| That, with both cores for handshakes in place of one | 1.1; 1.1 s | 2.6; 2.2 s |
| The second row, without ML-KEM | 0.8; 1.0 s | 2.1; 3.6 s |

With all cores the loops lagged, and Events stayed below their rate for the rest of the flood. Handshakes now get three quarters, which is still one core of two, so no row shows that.
At 15,000 nodes, one run of d6d31952 then had a p99 of 3.3 s, and its slowest renewal took 4.5 s. That is no better than the 4.6 s before, probably since the nodes lack CPU: those with a core to themselves had a p99 of 91 ms.
We kept ML-KEM: an apiserver offers it, and the gateway should not weaken a connection. Putting an address's spare dials last was not built, since many load balancers hide the address.

## What is not solved

The lease p99 is seconds for about five seconds after half of all nodes lose their gateway. More gateways make that share smaller.

A machine that freezes or vanishes whole still needs a load balancer that resets connections. That has not been run.

While an apiserver freezes, the Events that it holds can fill the seats that are left. Events then stop until its connection ends: the quiet namespace's p99 was 5 and 7 s in two runs.

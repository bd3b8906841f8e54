# Packets for each pair

**Problem.** [Gathering longer](what-width-costs.md) left costs that grew as products: each stripe replica was connected to every ordering replica, each router to every stripe replica,
and a follower asked the ordering leader before each page of a watch. A run on 99 one-core machines then showed a worse one. With 40 routers, 33 stripes stored 342,000 events/s, 42% of what 12 machines promised.
Every stripe leader's machine was full at 10,000 events/s, mostly in the network's code, while followers were 60 to 80% idle. Such a machine carries 10,000 to 15,000 packets a second, and each pair of a router and a stripe made about 400 by my count.

Figures are from `scripts/wide-drill.sh`: every replica and router is a process, with TLS, disks in memory, and nine in ten writes a get and a swap. Each is one run.
Those from four busy cores have good counts and poor times.

## Connections and beats

| Change | Why it is safe |
|---|---|
| A stripe's leader passes each answer of the ordering group to its followers, with the news of the commit. They hang up on that group | They dial it when their leader says that it cannot, so they still know whether they could lead. At first any stall made them dial, which with 200 stripes would have met each election there with 800 handshakes |
| Clients of many groups hang up on followers while all is well | They dial again at any doubt, and stay connected while one replica is out of reach |
| A wide bulk shard's stripes beat slowly while their batches are small | Only a silent leader's failover is longer, by 150 ms |
| Periodic chores share wake-ups, and a busy link sends no ping | |

| 16 stripes, 2 routers, quiet cores | Before | After |
|---|--:|--:|
| Idle: connections | 474 | 284 |
| Idle: packets/s | 5,900 | 3,300 |
| Idle: cores | 0.95 | 0.54 |
| 5,000 events/s: cores, where one group takes 3.26 | 5.47 | 4.45 |

By themselves, on four cores, the slow beats took the followers from 0.94 cores to 0.56 at that load. The other three took them from 1.14 to 0.94, and made all the idle gain.

**An idle stripe is still not nearly free.** 128 of them take 4.2 cores and 5 GiB, of which the ordering leader has 0.15 cores and each of 8 routers 0.07.
Half of it is Go's scheduler waking three cold processes. One process for each machine would cure that. Beats of a second would have changed five timeouts that health depends on, to save under 1% of a store that has one replica.

## Packets

| Change | Reason |
|---|---|
| A leader gives its routers a pace of 0.8 ms for each that writes, up to 40 ms. Writes, rounds of gets and polls for changes each leave once in that time | It bounds a leader's packets, whatever the number of routers |
| Where some machines have no leader, each router sends its gets and polls to one follower | Six stripes on 18 machines at 8,000/s: leaders fell from 0.54 cores to 0.36, and followers rose from 0.35 to 0.57 |
| Beyond 16 stripes, entries are 0.5 ms further apart for each | Each is a call to the ordering leader. At 5,000/s, 128 stripes had cost it 1.1 cores, and all processes 21 |
| Slow rounds and waves of permits are further apart | Congestion then makes fewer packets |
| A wide stripe's busy leader does not count as starved | On those machines one stripe's leadership had gone round all three replicas |
| `plan` gives 50 stores or more one stripe for each set | 99 stripes had stored 184,000 there, and 148,000 when overloaded |

I could not show the gain of the first, third and fourth on shared cores: with enough routers or stripes to matter, those cores were full before any load came.
Together, on the 99 machines, they took 33 stripes from 342,000 events/s to 527,000, and the p99 at 150,000 from 3 s to 287 ms.
Four stripes on 12 machines did not count as wide in that run, and stored 69,000 where they had stored 96,000. Their leaders were full and changed places, so four now count. That was not run again.

On 32 cores, 256 stripes at 5,000/s then cost the ordering leader 0.54 cores, and a get and swap took 124 ms where 128 stripes had taken 31.
With 9 stripes, 16 routers and 2 ms between machines, the pace raised a get's median from 32.1 ms to 33.5, and saved no packets at 20,000/s.
**A get waits for the slowest of all routers and their clients,** which I take to be most of that time. The narrower promise that [lost with two routers](permits-and-the-floor.md) should be measured again with many.

**A wrong guess.** I first sent all of a wide shard's reads to its leaders, since that needs a third of the connections. It is right only where every machine leads a stripe, and is kept for that case.

**Counted later, by socket.** Four stripes with 20 routers at 8,000 events/s gave each leader 3,100 packets a second: 2,130 with routers, 820 with followers and 120 with the ordering leader. A fifth were bare acknowledgements.
Each follower had 1,900. So a pair now makes about 107 a second, and the pace keeps their sum constant up to 50 routers.
The leader also moved 2.7 MB a second, against a follower's 1.5. Relaying the log would even that out, at every width alike. I did not build it, since loopback cannot show the gain.

## A get's round trips

A get asked the ordering leader, which asked the routers, and then asked its stripe. It now asks the stripe meanwhile, unless most stripes changed during the last round, and uses the reply if the round bears it out.
On six stripes, with 2 ms between any two machines, the median fell from 9.5 ms to 8.4 at 500 events/s. At 5,000 it was 11.3 before and 11.4 after, so the aim of 10 ms is missed there.

## Overload

Eight stripes on one core were offered 30,000 events/s. Leaders got a 24th of the core each, so 10 ms of learning a dictionary was a silence of 300 ms. Elections followed, and then dials.
Stripes now divide the first grant and the learner's time, use one connection for gets, and stay connected for 30 s after a doubt. Together those took the timeouts from 4,200 and 4,400 to 600. The median still took 2.4 s.
On cores of their own, 6 stripes with 30 routers and 12 stripes with 4 were offered 400,000. They stored 188,000 and 191,000, refused the rest, and let none time out.

## Not built

- **Cuts and relays.** Spacing the entries bounds the same load in ten lines, for up to 125 ms of delay at 256 stripes.
- **Streamed changes.** A stream sends a packet for each entry, and a paced poll two for several.
- **Gets and writes in one packet.** It would save a fifth of a pair's packets, but they now often go to different replicas.
- **Leases only where they are used.** An hour's flood costs each replica 26 MB and no entries, since directives ride in those that it makes anyway. The ordering group would have to check each write's lease, and recovery relies on stripes knowing them all.

# Keeping the network's queue short

**Problem.** Across three machines the lease p99 was 31 ms beside a flood, 79 ms on capped disks, 95 ms on 1 Gbit/s links and 133 ms with
routers on the store machines. The gate is 25 ms. [docs/isolation.md](../docs/isolation.md) has the figures that stand.

The machines were virtual, 1.5 ms apart when idle, with 60,000-byte packets carried through a tunnel. Its capacity differs from pair to
pair and from minute to minute, so single runs differ by 15% in events. Unless it says otherwise, each figure here is one run.

## Where a slow renewal's time went

Every machine ran a probe: a UDP echo to each peer every 5 ms at real-time priority, with one-way delays, and a sleeper at ordinary priority.

| Suspect | Beside the flood, p99 | Verdict |
|---|---|---|
| Run queue, on 8 cores | 0.2 to 1.2 ms | No |
| The tunnel waiting for a core | 0.05 s in a second; it used 0.4 to 0.7 of one | No |
| The lease log's syncs, on capped disks | 0.1% over 8 ms | Not while the disk is paced |
| The queue on the way out of the event leader's machine | 57 to 73 ms, and a median of 17 | Yes |
| The queue into a router's machine, on 1 Gbit/s | Round trips of 64 ms, and a median of 31 | Yes |

`ss` agreed: each Raft connection had 800 KB in flight and a round trip of 18 ms, against a least of 1.4.

It also explained the spread of the earlier figures. With the lease leader on another machine than the event leader, the p99 was 14 ms even on
1 Gbit/s, since a quorum does without the congested follower. Placement prefers that, but elections do not. All later runs put both leaders on one machine.

## Options

| Option | Verdict |
|---|---|
| Mark critical packets | Not built. It helps only in queues that honour marks, and the ones here were in the tunnel and the link |
| Small socket buffers | [Tried before](what-each-isolation-mechanism-buys.md). One size suits one network, and without root a buffer cannot be made large again |
| A delay-based TCP | Choosing one needs root |
| One governor for a machine, fed by echoes on critical connections | Not built. Often one path was full and the others idle. It also needs shared memory and new messages, and does nothing on a router's machine that has no critical process |
| **Each busy socket follows its own round trip** (fe4b6c0) | Kept. `TCP_INFO` shows the queue wherever it is. `SO_MAX_PACING_RATE` holds a sender, and `TCP_WINDOW_CLAMP` a client |

| Capped disks, 1 Gbit/s, expiry, snapshots and a rebuild | Lease p99 off | On | Events/s off | On |
|---|---|---|---|---|
| Routers beside the clients | 52 ms | 20 ms | 127,000 | 97,000 |
| Routers on the store machines | 78 ms | 29 ms | 66,000 | 64,000 |
| The same with 250,000/s offered and no rebuild; only the narrowing of clients' windows is off | 41 ms | 28 ms | 37,000 | 63,000 |

With nothing capped and routers beside the clients, runs of 14 s stored 127,000 and 147,000/s with it, and 134,000 and 136,000 without.

## What the first versions got wrong

- **Going by TCP's smoothed round trip alone** held the gate at 15 ms and stored 35,000/s, a third of what the link could carry. With packets this large
  the kernel sends two at a time and the receiver acknowledges two at a time, so a slower socket has a longer round trip with no queue at all, and is cut again.
  A socket is now judged by the lesser of that and the time that its bytes in flight take, less two packets, and never with three or fewer in flight.
  That stored 115,000/s. At 1,500 bytes a packet, these terms vanish.
- **Creeping for 0.4 s and then leaping** overshot in every cycle: a queue of 9 ms in the model. Growth that starts gently and speeds up gives 3.
- **One creep for all rates** let twenty sockets push the queue to 15 ms. It now goes by the square root of the limit: 4 ms.
- **A path here falls to a fraction of its speed for 200 ms** every few seconds, which cut a socket to a fifth, and it took seconds to return. It now returns quickly
  to 88% of what it had, and forgets that only by degrees (7d4e697, 301d0c2). In a model with such dips, two senders went from 74 to 109 of 125 MB/s.
- For a while we suspected the pacer of causing those dips, since three runs with it had them and two without did not. Alternating runs had them either way.
- We blamed it for a fall to 40,000/s that came from a change to the leader's window made at the same time.

## Two more milliseconds

With routers on the store machines and 1 Gbit/s, in runs of 16 s:

| Variant | Lease write p99, ms | Events stored/s |
|---|---|---|
| As above | 19.5, 21.0 | 69,000, 57,000 |
| Tolerating a queue of 1 ms, not 2 | 19.2, 20.4 | 67,000, 54,000 |
| A lease batch goes about 2 ms after the last, without waiting for an earlier commit | 22.3, 16.6; 17.8 with both | 63,000, 64,000; 48,000 |

We kept the last. It took about 3 ms off the usual second's p99, though its first run had two bad seconds that hide that.

## What is left

- A virtual machine's whole network stops for 30 to 70 ms, every 2.07 s, for a while after a process frees much memory, as a wiped replica does. It happens with no load too.
  We think that the host is taking the pages back. In the final runs, seconds with a p99 of 50 to 160 ms came two apart in the same way, late in the run,
  and cost the gate twice with routers beside the clients. A log that was read back for a rebuild stays in the page cache until it is deleted; dropping those pages as they are read is the thing to try.
- With routers on the store machines, a renewal's path from router to leader has no quorum to hide a dip, and the usual second's p99 is already 15 to 25 ms. Three runs
  with nothing capped, twenty minutes before the final ones, gave 37, 35 and 14 ms.
- A limit takes 30 ms or more to bite, and by then a dip has queued all that TCP allows in flight. Only a window on the sender would prevent that.
- Sockets get equal rates, whatever they carry. So a watcher of all events, which is not compressed, falls behind on a full link.
- What a narrowed window holds back waits in the client's socket, where no fair queue sees it. A quiet tenant on that connection waits too, and refusals come late.
- Normal traffic that fills a link leaves bulk little: in the model, two lists left two event sockets 7 MB/s each.
- No real network was measured. The tests have a model of one with 1,500-byte packets.

## Priority by what a socket carries

On [the rig](the-rig.md), with each client using both machines' routers, pod watchers ask for more than the clients' links carry. Events collapsed, with 300,000 timeouts.
The pacer was doing as it was told: pod watchers were `normal` and events `bulk`, so the event sockets fell to their floor of 2 MB/s, and the narrowed windows
kept the flood in the clients' sockets, where nothing could refuse it.

The mistake was to rank sockets by whose they are. What matters is whether the traffic is elastic. Writes are bounded by credit, and logs and feeds by the writes;
watchers, lists and snapshots take whatever there is. One run each, whole rollout, 1 Gbit/s:

| Paced | Stored/s | Delivered/s | Timed out | Refusal p99 | Quiet p99 | Lease p99 |
|---|---|---|---|---|---|---|
| By class, both ways (640632b, three runs) | 37,000 to 42,000 | | 330,000 to 360,000 | | | |
| Nothing | 92,000 | 90,000 | 0 | 975 ms | 848 ms | 11.5 ms |
| Only routers' output, lists and snapshots, with a floor of 16 MB/s for pods | 101,000 | 79,000 | 0 | 283 ms | 1,827 ms | 8.9 ms |
| The same with a floor of 2 MB/s | 134,000 | 133,000 | 0, but 6% of pod writes failed | 80 ms | 102 ms | 9.3 ms |
| That, with logs and feeds giving way at 5 ms, and replies passing watch data in a socket. **Kept** | 117,000 | 117,000 | 0 | 73 ms | 50 ms | 15.8 ms |
| The same build with only lists and snapshots paced | 105,000 | 67,000 | 0 | 500 ms | 319 ms | 13.7 ms |

The failed pod writes were replies that stood behind megabytes of watch data in a slowed socket. In the last two runs one machine led every shard but one or none.

Pacing the logs neither gains nor costs on the rig (178,000/s with it, 175,000 without), whose kernel uses BBR. It stays for the networks of the first section, where it halved the lease p99.

We did not build one token bucket for a machine's link. It needs memory shared between processes and an estimate of a link that is often not the bottleneck, and it
cannot see a queue on the way *into* a machine, which is where this one was. The narrowed client windows are gone.

# The whole rollout, before and after

On [the rig](the-rig.md) at full size. Builds took turns on one machine, with the same generator. Each cell lists three seeds.

| Routers beside the clients, 1 Gbit/s, 20 s | Stored/s, thousands | Write p99, ms | Delivery p99, ms | Quiet p99, ms | Store cores |
|---|---|---|---|---|---|
| 640632b, seeds 41 to 43 | 150, 150, 104 | 38, 146, 553 | 53, 257, 737 | 35, 85, 557 | 9.1, 9.2, 7.6 |
| 413c33f, the same seeds | 150, 150, 150 | 37, 80, 45 | 46, 90, 57 | 22, 26, 26 | 6.9, 7.3, 7.3 |
| 640632b, seeds 61 to 63 | 142, 68, 150 | 399, 399, 47 | 1,303, 510, 61 | 324, 131, 35 | 9.1, 6.2, 8.9 |
| 4154303, the same seeds | 150, 150, 150 | 26, 75, 86 | 35, 87, 95 | 20, 25, 29 | 6.9, 6.9, 6.9 |
| `first-working`, seeds 41 to 43, on another machine | 86, 29, 103 | 293, 1,155, 428 | 7.5 s, 7.8 s, 19 s | 78, 234, 512 | |

The old build's result depends on where its leaders and feeds land: in its two slowest runs one store sent 111 and 116 MB/s, and another 7 and 8. When it is lucky, its write p99 can beat the new one's.
The new build misses 50 ms in three runs of six. Where we looked second by second, the excess was the flood's first second, and the rest was near 20 ms; we did not look in these runs.

| Other cases | 640632b | New |
|---|---|---|
| Routers on the stores, 10 Gbit/s: stored (413c33f) | 103, 123, 80 | 124, 124, 118 |
| Both machines' routers: stored; timed out (413c33f) | 48, 47, 42; 198,000 to 266,000 | 149, 150, 150; none |
| The same: pod write p99; narrow watchers' delivery p99 | 35 to 43 ms; 42 to 90 ms | **136 to 143 ms; 4.8 to 7.1 s** |
| 200 Mbit/s, tenfold: stored; quiet p99 (4e67ff4) | 31, 27, 41; 229, 283, 97 ms | 36, 40, 42; 60, 52, 51 ms |
| One core a store, 300,000/s: stored; quiet p99 (4e67ff4) | 44, 32, 63; 167, 187, 158 ms | 97, 103, 112; 49, 48, 45 ms |
| One machine: event write p50; p99; lease p99 (4e67ff4) | 7 to 9 ms; 20 to 27 ms; 5.3 to 8.4 ms | **10 to 11 ms**; 19 to 23 ms; 5.6 to 6.1 ms |

Ending the collapse moved the loss to the pod watchers, who share a slowed connection with the watchers of all pods. The one-machine median is worse, probably by the time that a batch now gathers.

## Not solved

- **A crowd.** `overload-crowd` had a refusal p99 of 2 ms on 640632b, at 223,000 sent a second. It was 1,655 ms with the new queue, 594 ms once a crowd was refused on arrival, and 1,036 ms
  once refused writes were no longer packed, each one run at 290,000 to 400,000 a second. On another machine that last step took it from 73 ms at 208,000 a second to 10 ms at 292,000.
  So packing was one cause, and [the writer's lock](refusing-without-the-lock.md) proved to be the other. The scenario sends ten times what the shard stores, so the faster build is also offered more.
- **Starved routers move leaders.** At a load average of 450, routers with no lease traffic complained that they could not reach the lease leader. We let only routers that had
  used a shard in the last 10 s complain (4154303). An independent check found within minutes that an idle router cut from the leader then failed all reads for good, since they fail too quickly
  to count as use. It is reverted, and `TestAnIdleRouterCutFromTheLeaderIsServed` holds the case.

## After the relay

5e81e40 and 640632b took turns on one machine, with seeds 200 to 202. The host withheld 3.9 cores in the new build's first run of 20 s, and under 0.3 in the others of that row.

| | 640632b | 5e81e40 |
|---|---|---|
| The whole rollout: stored/s, thousands | 128, 150, 109 | 150, 150, 150 |
| Write p99; delivery p99, ms | 668, 76, 565; 1,860, 158, 791 | 77, 24, 19; 114, 48, 34 |
| Quiet p99; lease p99, ms | 582, 50, 420; 13.5, 10.0, 9.0 | 35, 18, 17; 14.9, 7.9, 7.6 |
| Events and leases for 10 s: store cores | 6.8, 6.7, 6.5 | 4.5, 4.4, 4.5 |
| Of which lease replicas | 2.2, 2.2, 2.1 | 1.6, 1.5, 1.6 |
| Events routers' cores | 2.7, 2.7, 2.8 | 3.5, 3.2, 3.3 |
| A store's memory at the end, GB | 2.0 to 2.1 | 1.1 to 1.2 |
| Write p99, ms | 25, 17, 31 | **46, 49, 39** |

The last row is a loss. It is the flood's first second (49 to 67 ms against 24 to 56), in which values go plain and a dictionary is learned. Later seconds are alike.

**Routers on the stores** stay short of cores: 10.2 of 12 were busy at 135,000/s, and the busiest store had 3.8 of 4. A profile of the events router is flat: packing 18%, system calls 21%,
and nothing else over 6%. With the allowance for stalls that layout stored 132,000 to 139,000, and without it 122,000 to 132,000, on different machines. So it may have gained there what it lost elsewhere.

**The lease replicas** cost about 1 ms of the leader's CPU and 0.5 ms of each follower's for each commit, over half in the kernel. Only fewer commits would halve that, at the price of the p99. We left them.

**Both machines' routers.** Narrow pod watchers are back under 0.12 s, from 5 to 7 s. The watcher of all events pays: it got 83,000 to 123,000 a second, against 115,000 to 146,000.

# A flood of swaps on a full link

**Problem.** 22,000 swaps a second of 1.8 KB, beside the nodes' Leases and on links of 400 Mbit/s, took the renewals' p99 to 245 ms. None was refused, and the nodes had a flow of their own.

**A wrong guess.** 245 ms looks like TCP's 200 ms wait to send again. The leader's kernel counted no such timeout.

**Cause.** The leader's credit. We played the load at a quarter of the rate on a quarter of the link, and read the leader's gauges: it aimed for 100 to 210 ms, where its class says 3, and had up to 1.5 MB outstanding.
The aim is three times the round trip at the least credit. [For slow disks](renewals-of-256000-nodes.md), the routers' reserves count as part of that least, and any commit of 20 ms was taken for a follower's slow disk.
On a full link that round trip is itself a queue. It was tripled, and the reserves added half again. A renewal passes the router's queue, but not what has been let in.

| Option | Renewals' median; p99, ms | Verdict |
|---|---|---|
| As it was | 171 to 305; 311 to 755 | |
| Do not take slow commits for a disk while TCP shows a queue | 181 to 269; 236 to 1,821 | An estimate that is too long already, as after a busy moment, was never corrected |
| **While TCP shows a queue to every follower, halve the estimate with each round** | 29 to 30; 40 to 44 | Built, for critical shards. The link stayed full, and stored as many swaps |
| Probe: keep more credit only if it raised the rate | | It would also cover disks that are limited in bytes. But each probe is a spike in the p99. Not built |
| Keep the reserves from flows that flood | | After a failover the nodes' own flow looks like one. Not built |

The ranges are of 5 s spans in one run each. The first two ran while the host withheld a third of the machine, and the third did not. The credit is the fairer witness: 64 KiB throughout, against 0.7 to 1.5 MB.

At the full rate and link, with 5,000 nodes, everything on five calm cores and disks in memory, the five spans of the flood had these p99s in one run each:

| | Renewals' p99, ms | Swaps stored a second, at the end |
|---|---|--:|
| Before | 33, 46, 180, 56, 217 | 13,063 |
| After | 20, 19, 26, 19, 18 | 12,536 |

The queue is the smoothed round trip less the shortest, plus the unsent bytes at the delivery rate. It counts once it is over both the class's aim and a quarter of the writes' round trip.

**Left.**

- What remains is the least credit and 128 KiB of reserve for each router that carries the flood: 10 ms for one router on 400 Mbit/s, and 6.5 ms more for each further one.
- A queue that somebody else's traffic makes looks the same. The shard then gets only those bytes through in each round trip: with two routers and a queue of 20 ms, about 16,000 renewals a second.

**Test.** `TestAFloodOfSwapsOnAFullLinkLeavesRenewalsAShortQueue`, in the credit's model: 16 ms with two routers, and 69 ms without the rule.

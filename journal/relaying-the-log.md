# One follower passes the log on

**Problem.** The leader of one Raft group sent the flood twice, once to each follower. At 1 Gbit/s its link was full at 195,000 events/s, while one follower sent the feed and the
other nothing (116, 55 and 6 MB/s). So the peak was 196,000 to 213,000, and at 150,000 there was little room to win back a late start: each millisecond lost took three to make up.
Stripes even the links out too, but cost an ordering commit and nearly twice the CPU (5.2 cores against 2.8 for the event replicas on the rig).

**Roofline.** If every store sends the flood once (leader to follower, follower to follower, follower to the watcher's router), a link of 119 MB/s carries 370,000 to 440,000 events/s of 270 to 320 bytes.

## Where it lives

| Option | Verdict |
|---|---|
| Chain replication in place of Raft | A new protocol for elections and recovery. No |
| Follower replication inside the Raft library | It has none, and we would carry a fork |
| **Below Raft.** The leader's append to one follower goes, without its entries' data, to the other, which fills the data in and sends it on | Chosen. To Raft it is a message that took longer or was lost. The simulation's network already delays, repeats and reorders every message, so there is no new argument for safety but one: an index and a term name one entry |

Acknowledgements, heartbeats and votes go straight, as before. A commit is no later: the first follower now gets its copy in half the time.

## Three versions

Events and leases on the rig at 1 Gbit/s, with 330,000/s offered. Each cell lists its runs.

| Version | Stored/s, thousands | What went wrong |
|---|---|---|
| No relay | 213, 196, 196 | |
| The follower keeps only the last append. A follower whose acknowledgement is 100 ms late is served straight for a second | 237, 184, 237 | In the 184, a slow start ended the relaying. The leader's link then filled, one follower lagged for good, and the two were never again sent the same append. The 237s were held by a lock in the routers |
| Late means *no progress* for 100 ms. The routers' lock was fixed meanwhile | 315 to 319 in nine runs of 4 s; 159, 189 and 189 in three | The same trap, entered less often. Those three had a quiet p99 of 200 to 390 ms, five times that of no relay |
| **The follower fills in from its own log**, so whoever is ahead relays to whoever lags | 321, 315, 242 | In the 242 the feed sat on the relaying follower. Its link was full, so the last follower lagged, so the feed avoided that one. Delivery was 291, 292 and 198 |
| That, with beacons that say who relays, and a late feed unpacked on four cores. **Kept** | 294, 324, 325, all delivered | |

The lesson of both traps: a fallback that overloads the link which the mechanism exists to spare keeps itself going. The way back has to work from a lagging state.

The last row has two changes. The feed's one goroutine had been at 0.9 of a core at 290,000/s, which is why delivery stopped there even when the links were even.

## What it costs

- The relaying follower marshals each append once more. The leader saves the same.
- If the relaying follower is paused or cut off, nothing commits until the leader notices: 100 ms, and then a heartbeat and a probe. Before, the loss of a follower cost nothing. So only the bulk class relays.
- The change from relayed to straight can reorder two appends. The follower rejects one and Raft sends it again. So a follower keeps its way, for small appends too, until it has acknowledged all.
- It first ran only between machines. It now runs on loopback too, where it gains nothing that we measured, so that every fault test of a bulk shard goes through it.

## A follower that catches up changes its way

In two runs on the rig, a killed event leader came back, and 2 to 4 s later the shard stored 3,000 events in a second. The shortfalls were 2.2 and 2.7 s. The new leader's ticks came over 100 ms apart, so its lock was held.
One store's link stayed full, and the returning replica never caught up.

The likely cause is a change between the straight way and the relay, with 16 MiB in flight. The follower's rejections of the appends that overtook then come mixed with its acknowledgements of the rest,
and for each such pair the library sends its whole window again. In the simulation, 109 such pairs made 203 resends. A leader now heeds one rejection in 300 ms from a follower that is far behind, and they make three at most.

We did not count resends on the rig, so that this was the stall there is an inference.

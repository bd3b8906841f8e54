# Checking the relay, and all that changed since bf0414c

The promises were listed from the requirements and the manual, and checked without having written any of that code. [The first checks](independent-check.md) explain the record.
The last runs were of 5e81e40. Reading covered the relay, the index and restore, the rebuild, the router's inbox and credit, the watch path and the log's start.

## The promises

| Promise | Result |
|---|---|
| An acknowledged write survives kills, pauses, cuts, power cuts of one and of all, and a wiped disk | Kept |
| Keys are linearizable, and a shard's revisions are in one order; lists show one revision | Kept |
| A write runs at most once, and a refused one is not applied | Kept |
| A read settles a timeout | Kept within the manual's limit. One write with a timeout of 300 ms landed after a read had missed it, in `MachinesFail`; none did on separate machines |
| Watches have no gap, duplicate or disorder, and compaction is explicit | Kept |
| Beside a late feed, only watchers of busy ranges fall behind | **Broken** (finding 2) |
| A TTL lease never ends early, and ends on time | Kept |
| Leases keep 99.9% and 100 ms at ten times the events' capacity, or without their quorum | Kept: all of 486,099 renewals, with a p99 of 32 to 39 ms (run 4) |
| New: a relay costs time, and never an answer; a follower's failure fails no write | Kept. See finding 3 |
| New: a replica that differs from a majority rebuilds | Broken for two of five (finding 1), and fixed |
| New: no sound replica is taken to differ | Kept, with comparisons running without pause beside faults |
| Files of 640632b and bf0414c open, and an upgrade from either under load loses nothing | Kept |
| Backups and splits | Kept, in namespaces only |
| New: alarms, MoveLeader, marked lease IDs, regular keys, the roll call's timing, the tables of restart and failover times; also roles, import and export | Not checked here |

## Findings

1. **With two of five replicas differing, the leader among them, the follower was rebuilt.** It copied the leader's wrong keys, and so would be chosen at every comparison.
   One bad leader that has sent a snapshot is enough for that. A replica now chooses itself first. `ALeaderThatDiffersIsRebuiltBeforeAFollower` failed before the change.
2. **One large value makes a quiet range busy for as long as the feed is late.** Not fixed. In run 4 the feeds of two flooded routers fell behind the shard's history.
   The recorded watchers there, of about 450 writes a second with a value over 1 MiB every few seconds, stayed with the feed and got the compaction error. Nothing was missed silently, but `faultcheck` failed.
   `overtake` marks an interest loud after one pass of 512 KiB, and forgets that only when the feed is on time. To see it, take the compaction out of
   `QuietWatchersOutlastAFloodThatTheFeedCannotFollow` and give the quiet key one value of 600 KB: its watcher is then 2.1 s behind after 21 more steps, on bf0414c too.
   With the compaction left in it passes, probably because each skip puts the feed on time. A mark that expires after a growing wait should mend it, at the price of more reads on a full link.
   Run 5 repeated run 4 on bf0414c, and its recorded watchers survived. One run of each does not show whether feeds have become later.
3. `RelayMeetsFailoversAndRandomFaults/5` failed in its first run, at a load average near 80 on 32 cores: 34 writes were refused as overload during a failover. The starved shard had been shedding
   before the fault, and no answer was wrong. Neither the test nor the store was changed for it. It passed in the last run of the whole suite, on quiet cores.
4. In run 2 a paused event leader cost 2.1 s, the length of the pause, and not 254 ms. A cut between the followers had healed 4 s earlier, which probably raised the wait before an election, as the manual allows.
   Leadership had also moved during that cut. The power cut took the logs that would say why, and the same cut in run 4 moved nothing.
5. After a power cut of all in a flood, events were down for 15 s unstriped and 6 s striped, and leases for 3.5 s, of which the machines were off for 2.

## On one machine

`relay_test.go` waits for `relayed_entries_total` to grow before each fault. It harms each follower of a pair in seven ways, and has a paused or cut-off relay hold appends while the leader
or the end follower is killed, paused or emptied. The first follower is taken to be the relay, since the leader sends in order; no metric says which one is.

| Run | Records | Answered writes | Result |
|---|--:|--:|---|
| The long suite, one round | 66 | 422,000 | Passed |
| Five namespaces, with upgrades from both earlier builds | 13 | 181,000 | Passed |
| Three of the tests with the race detector in the store, on 8440b55 | 3 | 39,000 | Passed; no race |

## On separate machines

Ten virtual machines of 8 cores, at least 2 ms apart, with TLS: five stores with five lease replicas, three with a drill and its routers, and two with four `faultcheck -keep-history` and the lease routers.
Events lived 10 s. Their budget was set to 15 or 20 GiB, since the default for a disk of 8 GiB leaves 140 MiB of history.

| Run | Events | Offered, stored | Faults |
|---|---|---|---|
| 1 | Relayed | None: the drills were given too early a start | As in run 2 |
| 2, 175 s | Relayed | 150,000/s, 61% | Relay paused; end follower killed; followers cut apart; event leader paused and lease leader killed; routers killed and paused; a power cut; a disk at 8 MiB/s; a one-way cut; a wiped machine; 5% loss; a power cut of all; two cut from three |
| 3, 175 s | Five stripes | 150,000/s, 89% | The like, with every stripe's leader killed at once, a power cut beside a disk at 5 MiB/s, and routers cut from two stores |
| 4, 98 s | Relayed | 150,000/s, and 1.5 million/s for 26 s; 18% | Followers cut apart; two of three event replicas paused for 12 s |

Their 16 records hold 1,855,000 answered writes, 36,500 refused and 3,200 timed out, 7.2 million watch events and 6,160 TTL leases. Only finding 2 failed a check, and the replicas hashed alike after each run.
The drills stored 43 million events, with no wrong answer, lost pod or dead node. In runs 2 and 3 they failed the lease promise (99.8%, and a p99 of 1.9 s), since those faults also took the lease shard and its routers.

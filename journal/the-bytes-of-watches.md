# The bytes of watches: where they come from, and who waits for them

## The problems

1. On the rig, who fed whom decided the result. In one run of 640632b the three stores sent 3, 89 and 86 MB/s, and in another 114, 16 and 21.
   Pods were always fed by their leader, and events by the first follower.
2. 6,000 watches that were never read grew a router to 6.2 GB. Each blocked stream held a response of 1 MiB.
3. A reply shared its socket with megabytes of events, so watchers that outran a link made writes time out.
4. A watcher one second behind left the history, and read everything again by itself.

**Roofline.** A link carries 119 MB/s. An event takes about 275 bytes in the log, so its leader sends 82 to 92 MB/s, and has no room for any feed. The event feed is
45 to 50 MB/s, or 75 when as many expire, and each pod feed 11 to 14. So the other two stores must share some 75 MB/s of feeds and the pods' log.

## Which replica feeds

| Option | Verdict |
|---|---|
| Followers in turn, moving on when late (640632b, for bulk shards) | A small feed on a full link gets its TCP share and is never late. The log beside it is what suffers |
| A fixed rule from the placement | Wrong after any failover, and blind to lists, snapshots and routers on the stores |
| Each feed split over both followers | One of the pods' followers leads the flood |
| **The machine's own count of bytes sent, in the beacon** | Chosen. It covers every process. No link rate is needed, since it is only compared |

A feed subtracts its own rate from its machine's, and moves only for a gain of an eighth, with one chance in two, and not within 750 ms of its last move.
In a test of up to six feeds that see the load half a second late, 200 seeds of 200 settle. Moving costs nothing, because it happens between polls.

**A wrong first rule** ranked the machine that is *meant* to lead the flood last. The first rig run had the leader elsewhere, and the stores sent 38, 1 and 23 MB/s.
It is now a handicap of 24 MiB/s, and only the real leader ranks last.

With the rest of that day's changes, three seeds at full size gave 51/92/37, 47/81/33 and 51/92/46 MB/s, the leader's being its two logs. Delivery p99 was 8 to 11 ms
more than write p99 (103, 33 and 100 ms). In 640632b it was 34 to 667 ms more. The feeder was not measured by itself.

## The previous value

| Option | Verdict |
|---|---|
| Leave out what the router has | A second of history against 1.2 million pods hits almost never, and an expiry comes an hour later. Holding every pod packed is 3 GB a router |
| Let the link's compression find it | So it was, and it worked while values travelled plain. Packed values share no bytes |
| **Edits to the new value** | Chosen, between machines and from 512 packed bytes. No state at either end, so a feed can still move at any poll |

It costs the replica two unpackings and 4 µs of comparing, or 5 µs to give up on values that are not alike. The router copies in place of its second unpacking.
On one machine that is a net loss, so it is not done there. At half size the pod feeds took 146 MB for 864 MB of events.

## A stream builds nothing ahead

| Option | Verdict |
|---|---|
| Keep blocking senders, and charge what they hold | 60,000 honest streams on a slow link hold 840 MB, so the charge would end them, and they would all resume at once |
| Blocking senders that wait for room before they build | Needs grants that are counted until used, and a stack for each waiting stream |
| **The connection's writer asks streams for messages** | Chosen. A waiting stream is a place in a ring |

That removed the senders' claim, resign and hand-over rules, and every goroutine but the writer. What is left to bound is the end of a revision that does not fit.
Waiting for the window to hold a whole revision would avoid even that, but HTTP/2 lets a client wait until its window is empty, which would deadlock.
The 6,000 watches now peak at 154 MiB (`TestUnreadWatchesHoldLittle -unread-watches 6000`).

Queued replies and pulled streams take turns at going first. The first version swapped them on every pass of the writer, which makes two passes for each
window update, so the same kind always won. The test for a passing reply caught it. Without `TCP_NOTSENT_LOWAT` the test on a real socket does not even
get its write stored, since the router's ping waits behind the events too.

## Lagging watchers

Catch-up pages now belong to the range, not to a watcher, and a range has one read at a time. Five watchers of 20 MB, each starting after the last has finished, fetch it once.
History grows while somebody needs it. The first rule kept it for any watcher that was behind, so 1,000 stalled ones would have held 512 MiB for nothing, against the drill's
limit of 100 MB. It now counts only those that took 32 KiB at once in the last 4 s, and had more to take.

With each client using both machines' routers, the pod watchers ask for more than the links carry. At half size they fell 18 s behind, the routers fetched 3% again, pod writes had a p99 of 87 ms and nothing timed out.

A progress request used to restart the feed's poll, which threw away every page in flight. kube-apiserver sends ten a second while a list waits. Only an idle feed is restarted now.

**The reads ahead of a late feed stay.** We looked for a way to drop them. Two feeds, loud and quiet, need the same judgment of who is loud, and more spans than a poll can name.

## A router's CPU

`BenchmarkPodWatchers`: 250 MB/s to 3 watchers of everything and 30,000 narrow ones, on 16 cores of a busy machine, 6 s each.

| | Core-seconds a GB | Median, p99 of delivery |
|---|---|---|
| 640632b | 4.2, 4.3 | 2.7, 16 ms; 3.6, 26 ms |
| Turns, notices in groups, pages used again; values now need unpacking | 3.1 | 4.7, 19 ms |
| **And pages gathered for 4 ms** | 2.7, 2.6 | 7.7, 14 ms; 7.5, 16 ms |
| For 8 ms | 2.5 | 11, 20 ms |

Three alternating runs of 10 s, later and on a busier machine, gave 4.9, 4.9 and 4.7 against 3.2, 3.1 and 3.2. **That is 0.64 of the old cost, and the target was half.**
The median delivery doubled, from about 4 to 9 ms, and the p99 was 29, 17 and 29 ms against 16, 15 and 16. On a quiet machine the new build's p99 was 11 to 12 ms; the old was not run there.

A timer for each stream's notices had cost about as much as delivering its events. The collector took a fifth to a third, since every 128 MB of pages made it visit every stream.
What is left: the kernel 26%, unpacking 20%, copying 10%, the index 10%, the scheduler 9%, and misses of the cache on cold streams.

- **Tried, no gain:** one comparison fewer at each node of the index, and skipping two cold loads in a turn. The misses only moved.
- **Not tried:** writing pages to the socket without the copy. It would save a tenth, and nothing under TLS.

## Routers on the stores

This misses its target, for want of cores. At full size with routers beside the clients, the replicas take 7.9 cores and the routers 7.0, of which the event routers' packing and
calls are over 3. The stores have 12. One run at half size stored 22,000 of 75,000 events/s with every store's cores full, and pod writes had a p99 of a second. It was not run at full size.

## An unexplained stall

In one run of `router-killed` at half size, on a disk that other work shared, leases, nodes and pods all stopped for 0.6 s, and the lease p99 of 553 ms broke the promise. That was 5 s after
the kill, when all 15,018 watches had long resumed. We suppose the disk, but the drill had removed its logs.

## Creating a watch

It takes one linearizable read, as long as a Get, and etcd takes none. We found no way to drop the read and keep the promise. If `created` goes first, the read's revision may
include a write that was acknowledged after it. If the watch starts at the router's last known revision, a client that puts and then watches sees its own put.
A watch with a start revision could be confirmed at once, but its header would be a quarter of a second stale, and its events must wait for the read anyway, to learn of compaction. It stays as it is.

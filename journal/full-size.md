# Four million objects, and storms of lists

The cases are drill scenarios (`keyspace drill scenarios`), and `docs/watches.md` has today's figures. This is what they found.

## Followers are checked without a second copy of the store

The drill's agents are checked against the writer's ledger, which ties them to the writer's process. Controllers, stalled
watchers and relisting agents must be elsewhere, or their garbage is in the writer's latency. They keep only the keys that have
changed since their list: each event's `prev_kv` must name the last revision seen, and at the end one filtered Range at the
watch's own revision must agree on every changed key and on the count.

## The storm that never ended

The first two full-size runs of the relist storm were still going when their time ran out, and so left no report. Two runs of
seven minutes were lost to a harness that printed only at the end; a smaller run with the router's metrics at hand showed the cause at once.

1. **First guess: the lists were being compacted.** The pod shard's history was 1.17 GB, or 33 s at 5,000 writes/s, and ten full lists move
   84 GB. That was never observed, but the lists later took 77 s, so it would have happened. A normal shard's history now also takes the
   budget that its keys leave, about 4.4 GB here. Pinning only the revisions that lists are reading was the alternative. It needs state on the
   leader about reads that followers serve, and does nothing for the watch that follows the list.
2. **Second guess: throughput.** Of the 256 MiB for lists only half is for growing ones, so one or two 70 MB pages moved at a time. With 512 MiB
   and recycled page buffers, ten controllers at a fifth of the size went from 53 s to 23 s (load average 90 to 100 in both).
3. **The cause.** With nothing else running, an empty gate refused 3,000 lists a second and admitted about 20: 5,566 of 30,000 agents had not
   listed after three minutes. Flows marked as flooding are let in by a virtual clock, which refusals hurry by the mean cost of a ticket. But a list is
   billed afterwards for its 140 KB, far more than its ticket, so the clock never caught up and the retries kept every flow marked. Bills now count
   toward the mean, and a gate with room never refuses. All 60,000 then listed in 21 s. `TestAStormOfReadsLeavesTheGateBusy` fails without the fix.

4. **Writes beside the storm** then had a p99 of 309 ms. Traces showed hundreds of list replies arriving in bursts, so a router now keeps 32 page
   reads in flight. The next run gave 228 ms, but both were on a busy machine, so the gain is not established. A quiet one gave 38 ms.

## Mistakes in the drill

One run passed "the shared key reaches the last agent" with no delivery at all, and read the routers' memory (707 bytes a watch) before all the
watches existed, because creating them took 25 s of an 18 s window and the lists before them had overrun too. The windows are longer now, and both checks
fail unless there was something to measure. The honest figures were 713 ms and 980 bytes. Creating a watch takes a linearizable read and two socket
writes, about 35,000 a second over two routers when each stream waits for its last creation as clientv3 does.

## Which misses were the store's

The first full-size figures missed six targets. Laying each second's latencies beside each process's CPU showed whose they were.

| Miss | Cause | Whose |
|---|---|---|
| Spikes every 6 s: lease p99 from 2 to 10 ms, pod p99 from 4 to 40 ms | The collector of the drill's process with 60,000 goroutines took all 32 cores, at a higher priority than the store. A router's collections hardly showed. Each part now has 8 | The drill's |
| One key to 60,000 streams in 713 ms | A goroutine for each stream, in the routers and in the drill, where it cost 20 µs a delivery. See [watches](watches.md) | Both |
| Lease delivery p99 of 54 ms while routers restart | The drill waited 100 ms before it resumed a watch. That is clientv3's longest pause; its first is 1.25 ms | The drill's |
| Others' p99 of 55 ms beside stalled watchers, and 48 ms with 60,000 connections | 15 and 14 ms once the rows above were fixed, and nothing else overran into the window | The drill's, and noise |
| 2 KB resident for an idle watch | Stacks, and a heap that doubled | The store's |

When the 1,000 stalled watchers wake, they read 8 GB in 5 s through the process and connections that the agents use. The others' p99 is then
40 to 400 ms, and two thirds or more of that is usually the generator's own lateness. Nothing paces catch-up by what else a connection carries.

Two smaller things. A stopping router refused the calls that crossed its GOAWAY, up to 9 of 72,000 renewals; it now gives 100 ms of notice.
And the drill emptied a replica by deleting 12 GB at once from the disk that all share, which stalled every sync for a second; it now frees them slowly.

The relist storm's pod write p99 was 34 ms in one run and 68 and 90 ms in two later ones, all on a busy machine. Most seconds had 20 to 40 ms. The excess came
from a few seconds of 80 to 210 ms, at the storm's start in one run and in its middle in the other. What writes wait for then was not traced.

## A restart passed only because the drill is short

The scenario kills a replica whose log holds little more than the load. In service the log grows to the size of the state or more before a snapshot,
and it is compressed. A log of 11 GB (3.3 million pod writes) took 30 to 37 s. One replica, on a busy machine:

| | Restart |
|---|---|
| Before | 36.7 s, 29.8 s |
| Page faults side by side ([state-layout](state-layout.md)) | 25.6 s |
| Segments checked, entries read and decompressed side by side (e9a55b2) | 20.7 s, 16.5 s, 16.2 s |
| The same state from a snapshot alone | 6.6 s |

The log could still reach 18 GB, so a shard that is not bulk now also saves a snapshot once its log passes 5 GiB and the last snapshot's size.
For the pods that is every four or five minutes instead of six to eight.

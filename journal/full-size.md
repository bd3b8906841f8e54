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
   toward the mean, and a gate with room never refuses. All 60,000 then listed in 21 s. `TestAStormOfReadsLeavesThePoolBusy` fails without the fix.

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

## What writes waited for in the relist storm

The storm's pod write p99 was 68 and 90 ms on a busy machine. Histograms of one run put the leader's commit p99 under 16 ms and the router's near 50, so
we took execution traces of the router, and listed every wait of over 8 ms by its stack.

| Seen | Cause | Change |
|---|---|---|
| Collections of 130 to 256 ms, against 33 before the storm; up to 1,800 runnable goroutines; convoys of 100 ms on the gate's and the connections' locks | Each of 16,000 waiting lists had a goroutine, and so did each of 17,000 refusals a second | A list gets a goroutine only when it is let in (4c7b139) |
| 2,000 s of waiting for the hub's lock in 6 s of creating watches | The treap's insertion recursed, so each new goroutine grew its stack under the lock. Joining a barrier took that lock too | Insertion is a loop, and barriers have their own lock |
| A second with a delivery p99 of 350 to 780 ms, half a minute into the storm in nearly every run | The agents closed 60,000 streams, and the feed queued for the hub's lock behind them all | Watches come and go through a turnstile, one at a time |

The first two, on a quiet machine, old and new in turn:

| | Before | After |
|---|---|---|
| Pod write p99 in the storm, ms | 313 (the host withheld 1.6 cores), 33.5, 29.6 | 27.4, 25.7, 25.7 |
| Creating 1,020,000 watches, s | 17, 16, 15 | 13, 13, 11 |

With the turnstile too, the worst second of two whole storms had a delivery p99 of 123 ms.

So most of the first miss was the busy machine. The storm and its clients keep 20 cores busy, and the clients outrank the store. Held to 24 cores beside
other work, the p99 was 54 ms before the changes, and 141 and 196 ms after them. In the last of those it was the leader that stalled, for the next reason.
Lists do not slow down when writes do; with 140 s of their allowance unused, that is the next thing to try.

## Two stalls that are the machine's

- **A page's first touch.** On these virtual machines the host supplies memory on first use. In the trace, all three pod replicas spent 41 to 66 ms in
  `MADV_POPULATE_WRITE` at the same moment. A quiet but fresh machine had four seconds in its first 140 with a pod write p99 of 95 to 207 ms, while leases and a probe's
  syncs were on time. Those were not traced, and its lease p99 missed the gate once (11.7 ms). The published runs therefore touch the machine's memory first.
- **The disk.** A separate process synced 4 KiB every 20 ms through each run. In six quiet runs it met two stalls, of 54 and 81 ms. Those same seconds had lease p99s of
  62 and 121 ms, and both came just after the load, as did the one lease p99 of 803 ms on the busy machine. That run had no probe, and nothing like it came again.

## The allowance for creating a million watches

It went from 18 s to 38 s in c1405dc, with no review. That commit was right to read memory later, and to fail checks that had nothing to measure. But the limit was
written as the window less 2 s, so it grew by accident, and would have hidden the convoy above. It is now a constant of its own, and 18 s again.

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

That did not make 20 s safe. Five runs of `full-size` gave 14, 12, 23, 21 and 9.6 s. The kill falls within the minute in which the three replicas save their first snapshots, and in the last
run the killed one had finished 18 s before. We kept no logs of the others, and suppose that the slow ones replayed the whole log. A lower limit would help, at the price of
saving 5.6 GB for less log than that. It was not tried.

## The figures at 6dc4999, before streams took turns and values were packed

The load is 4 million objects: 1.2 million pods of 7 KB, 60,000 nodes with their leases, and 2.68 million of 540 bytes.
60,000 agents and two controllers watch 5,000 pod writes/s, with `prev_kv`, beside 6,000 lease renewals/s. Every stream is
checked for gaps, duplicates and order, and no run found a wrong answer.

```sh
keyspace drill --scenario full-size --scale 1               # about 6 minutes, 60 GB of memory and 40 GB of disk; each case is also a scenario of its own
keyspace drill --scenario separate-connections --scale 1
```

The whole cluster and the drill shared a 32-core AMD EPYC virtual machine that ran nothing else, with default settings and commit 6dc4999.
Its memory was touched once beforehand, since its host supplies pages slowly on first use. Figures joined by "and" are two runs of `full-size`;
`separate-connections` ran once. The last column is the worse of the lease write's and delivery's p99; the lease gate asks for 10 ms.

| Scenario | Measure | Target | Measured | Lease p99, ms |
|---|---|---|---|---|
| `steady` | Write to delivery, p99 | 20 ms | 9.4 and 8.4 ms | 4.9 and 5.1 |
| | A pod replica's resident size over its keys, values and history | 1.4 | 1.07 twice | |
| `pod-leader-killed` | Broken watches and relists; slowest delivery | None; 1 s | None; 131 and 146 ms | 7.2 and 6.5 |
| | The killed replica serves again | 20 s | 14 and 12 s | |
| `router-killed` | 30,000 watches resume, with no relist; slowest delivery | 5 s | 1.1 and 1.0 s; 1.2 and 1.1 s | 6.1 and 7.5 |
| `routers-restarted` | 60,005 watches resume, with no relist; slowest delivery | 5 s | 1.6 and 1.4 s; 2.6 s twice | 8.0 and 7.3 |
| `relist-storm` | Agents; ten controllers; 93 GB in all | 60 s; 180 s | 8.2 and 8.3 s; 36 and 37 s | 8.6 and 8.4 |
| | Pod write p99 | 50 ms | 25.6 and 27.3 ms | |
| | A router's resident size, against 0.7 GB before | | 1.6 and 1.5 GB | |
| `stalled-watchers` | Routers' growth while the lag grows by 4.9 GB | None | None | 8.3 and 8.2 |
| | Other watchers' delivery p99 | 20 ms | 10.4 and 10.6 ms | |
| `million-watches` | Creating them, 17 to a stream, each after the last | 18 s | 8.9 and 8.0 s | 6.2 and 6.0 |
| | Routers' growth for an idle watch: resident; live heap | 1 KB | 664 and 622; 414 and 426 bytes | |
| | One change reaches the last of 60,000 streams, worst of five | 250 ms | 136 and 127 ms | |
| `pod-replica-rebuilt` | An empty replica serves again | | 40 and 28 s | 6.1 and 6.2 |
| | New terms; pod write p99; failed writes | 1; 50 ms; none | 1; 10.7 and 11.3 ms; none | |
| `pod-lists` | Slowest page of 500 with its count: now; a second or more ago | 100 ms | 41 and 98 ms; 80 and 92 ms | 5.6 and 5.2 |
| | Every pod, 8.4 GB: RangeStream; pages of 10,000 | 20 s | 9.8 and 9.6 s; 18 and 17 s | |
| `separate-connections` | 60,000 connections to four routers list and watch; delivery p99 | 20 s; 20 ms | 7.1 s; 9.0 ms | 9.9 |

- **Not every run meets every target.** In two on such a machine at 953553b, **the killed replica took 23 and 21 s**, and one had a lease p99 of 10.3 ms beside the stalled
  watchers. On 24 cores of a busy machine, at ee4051a, a replica that had just saved a snapshot took 9.6 s. That run missed three others: a lease p99 of 11.9 ms
  and a page of 124 ms in `pod-lists`, and a delivery p99 of 24 ms beside the stalled watchers.
- The relist storm and its clients keep 20 cores busy, and lists do not slow down for writes. On 24 cores of a busy machine, pod write p99 was 141 and 196 ms.
- When the stalled watchers read again, they fetch some 8 GB in 6 s. The p99 of others in the same client is then 80 to 900 ms, mostly the client's own lateness.
- While 60,000 new connections list at once, pod write p99 reaches 270 ms in single seconds.
- The shared change is timed as the drill's connection reads it, which leaves out a client's wake-up.
- The drill frees a lost replica's files slowly, since they are on the disk that the others use.
- A restart takes about 1.4 s for each gigabyte of log, and 7 s for a snapshot of these pods. A shard that is not bulk saves a snapshot
  by the time its log has passed both its last snapshot's size and 5 to 7 GiB.


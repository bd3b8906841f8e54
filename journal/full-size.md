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

## What still misses, and why

- **A full list is no faster than etcd's.** One list is one chain of 1 MiB round trips, each copied and checksummed in the replica, copied in the router
  and written to the client before the next is asked for. The store itself reads all pods in 2.8 s. To go faster, a list must
  read several pages at once, which needs a replica to name split keys ahead; it was not built.
- **A restart depends on free CPU**: 16 s on a quiet machine and 54 s on a crowded one. A snapshot is taken only when it would free disk space, so a
  replica can have its whole history to replay, on one core. A rule that bounds replay time was not tried.
- **Rebuilding a replica takes two new terms**, in each of four runs, though no write failed. One is by design; the second was not traced.
- **One key to 60,000 streams** takes 71 to 87 ms without sockets and up to 713 ms with them, on a busy machine with one process reading all the streams. Whether the routers or that reader is the limit was not found.
- **Stalled watchers** raised the others' delivery p99 to 55 ms. In that run a full list and the million watches overran into their window, so the cause is not established.

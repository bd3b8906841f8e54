# Figures that left the manual

Each was measured on older code, or on several builds, and is kept here as it was printed.
The manual has a new figure only where one was measured again.

## Backup and restore, at 640632b or before

| 4 million objects, 10 GiB in memory and 4.6 GiB as a backup | Time |
|---|---|
| `backup`, beside 6,000 renewals/s | 52 s |
| `verify` | 33 s |
| `up --restore`, until every shard was healthy | 97 s |

One run, on a 32-core machine that other work kept at a load of 40 or more. No renewal failed during the backup, and
their p99, sampled every 3 s, stayed between 4 and 12 ms. The objects came from `keyspace drill --dir DIR --scale 1
--pods-per-node 20 --other-objects 2680000 --event-rate 1000 --keep`.

## Leases beside an Event flood, through real apiservers, at 640632b or before

1,000 nodes renew every 2 s through two kube-apiserver 1.34.3, with the real node lifecycle controller. For 20 s, 64
clients create Events through the apiservers, and 600,000 writes/s are offered straight to the event store. Then that
store loses quorum for 20 s, with 2,048 such clients. Everything, the load included, shares one 32-core machine.

In every run, on both stores, all Lease updates succeeded and no node was lost. Latency is that of the whole call, through an apiserver.

| | Keyspace | Keyspace, no FlowSchema* | etcd 3.7.4 with Events split off, no FlowSchema* |
|---|---|---|---|
| Machine (3 runs each) | Busy with other work | Quiet | Quiet |
| Flood: Lease p99 | 21 to 62 ms | 12 to 25 ms | 21 to 54 ms |
| Flood: direct writes stored per second | 59,000 to 139,000 | 91,000 to 189,000 | 19,000 to 21,000 |
| Flood: Events stored through the apiservers | 2,000 to 5,200 | 6,700 to 34,700 | 251 to 334 |
| No quorum: Lease p99 | 45 to 79 ms | 141 to 195 ms | 28 to 405 ms |
| No quorum: probes that passed | All | All | None |

\* Here the flood was sent from the process that timed the Lease updates, which can add to their latency. Compare these two
columns with each other, not with the first.

**Without quorum, only the first column meets the 100 ms target.** Timed in the way of the other two, on the busy machine,
that p99 was 84, 173 and 289 ms with the FlowSchema, 445 ms in one run without it, and 287 ms in one run on the unified port.
Apiservers without the FlowSchema have not been timed apart from the flood, so its share of the gain is not known.

## A replica's memory, before values were packed

One store, without Raft or a network, on one core of a busy 32-core AMD EPYC virtual machine. Keys are 56 bytes. One
run each; times on this machine vary by a factor of two.

```sh
go test ./internal/replica/state -run '^$' -bench Scale -benchtime 1x -timeout 30m -keys 1200000 -value 7000
```

| Objects × value | 1.2M × 7,000 B | 4M × 700 B | 4M × 256 B | 40M × 256 B |
|---|---|---|---|---|
| Keys and values | 8.5 GB | 3.0 GB | 1.2 GB | 12.5 GB |
| Resident size ÷ keys, values and history: loaded | 1.03 | 1.16 | 1.32 | 1.29 |
| … after rewriting up to 2M at random | 1.10 | 1.24 | 1.38 | 1.28 |
| … at once after deleting nine keys in ten, scattered | 1.21 | 1.43 | 1.68 | 1.52 |
| … two minutes after that | 1.17 | 1.33 | 1.40 | 1.37 |
| Time to give the first of that space back | 0.3 s | 0.4 s | 0.6 s | 0.8 s |
| A page of 500 with its count, 25,000 updates back: the first; a later one | 0.2; 0.4 ms | 0.7; 0.9 ms | 1.2; 0.2 ms | 0.2; 0.2 ms |
| Whole list at that revision, with a count on each page | 3.5 s | 3.2 s | 1.5 s | 12 s |
| HashKV | 1.5 s | 1.8 s | 0.9 s | 8.0 s |
| Loading a snapshot from memory | 3.4 s | 3.6 s | 2.6 s | 29 s |

So a key and value of under about 300 bytes together take more than 1.4 times their size. A replica's process adds to
these figures its buffers and 128 MiB of room for garbage, which matters below a few gigabytes.

## Import and export, at 640632b or before

A million objects of 700 bytes in two etcd 3.7.4 clusters of one member, with 32 clients writing throughout. One
run, with every process on one busy machine of 32 cores:

| | Copy | Compare | Write freeze |
|---|---|---|---|
| Import | 11.2 s | 7.0 s | 0.18 s |
| Export | 15.2 s | 5.8 s | 0.17 s |

```sh
go -C conformance test ./migrate -v -run ThereAndBack -objects 1000000 -writers 32
```

The freeze grows with the number of TTL leases, since each is read during it. This run had 250. The same tests
pass with etcd 3.4.16 as the source.

`TestCutoverAndRollback` in [conformance/kubernetes](../conformance/kubernetes) moves two real apiservers and a
controller manager there and back. No node was marked as lost and no write was lost. The longest time without a
Lease renewal was 1.7 s, the apiservers' restart included.

## A split, at 640632b or before

Moving 500,000 keys of 2 KB on a busy 32-core machine took 13 s to copy and 6 s to compare. Step 3 took 14 ms, no
call failed, and the longest gap between one client's writes was 33 ms
(`go -C conformance test ./etcdapi -v -run 'TestSplit$' -split-keys 500000`, one run).

The restarts are felt by everything else on those routers. In another run, 500,000 keys moved during `keyspace drill --scale 1 --event-rate 20000 --pod-rate 100`
on the same busy machine. The lease gate held, with a p99 of 5.8 ms, and no write failed. But the agents' pod watches had to resume, which took up to 1.3 s
at the 99th percentile, and pod writes had a p99 of 307 ms.

## Faults under a flood on virtual machines, over the builds in [sick-machines.md](sick-machines.md)

| Fault | Flood stored | Lease p99 | Longest gap |
|---|---|---|---|
| The leaders' disk falls to 10 MiB/s † | 43% | 104 ms | 47 ms |
| It falls to 400 operations a second † | 40% | 56 ms | 45 ms |
| A follower's disk falls to 10 MiB/s † | 31% | 26 ms | 20 ms |
| Every disk falls to 20 MiB/s | 43% | 160 ms | 349 ms |
| 2% of packets are lost, and 2% reordered † | 98% | 93 ms | 50 ms |
| The leaders' machine is paused | | | 223 ms |
| The routers are cut off from it | | | 391 ms |
| A follower is emptied, and takes 22 s to copy 3.7 million events † | 100% | 24 ms | 53 ms |
| All stores lose power for 1.3 s, holding up to 2 million events | | | Leases 4.0 s, events 5.8 s |

Each is the worst of two or three runs, or † one, on three 8-core virtual machines under 55,000 events/s and 6,000 renewals/s. With no fault their lease
p99 was 17 to 68 ms. After a loss of all power, a shard is down until its quickest replica has loaded its snapshot and replayed the log since, so that time grows with both.

## Limits of overload and of shared machines, at 640632b or before

- Beside 200 flooding tenants, one of 100 events a second lost up to 40% when the shard stored 20,000.
- Clients that retry at once got about a million refusals a second from two routers. With more than some 50,000 writes in flight, refusals took over 100 ms.
- Pacing cost events from nothing to a third of what a full link carried without it ([the runs](keeping-the-network-queue-short.md)).
- In five of nine runs across machines, a wiped replica was not back within the 17 s of flood that were left.
- With one disk capped at 12 MiB/s under 150,000 events/s, the leader's 7.8 GiB disk held 5.5 GiB at most, and the lease p99 was 20 ms ([the run](independent-check.md#the-repeat)).
- The drill's generator was 2 to 3 ms late at the 99th percentile, with cores to itself. `full-size` took about 6 minutes ([its figures](full-size.md)).

## The bad rollout beside etcd

The main figure is events stored on a quorum and delivered to a watcher, per second, during a bad rollout at full size:
60,000 nodes renewing leases and watching their pods, and 150,000 events/s offered for 60 s. It counts only while the
[lease gate](../docs/drill.md#the-verdict) holds. [Single calls](../conformance/measuring.md#every-call-beside-etcd) and [one shard flat out](../conformance/measuring.md#one-shard-flat-out) have pages of their own.

The aim is every event stored, with a p99 under 50 ms for the write and 100 ms for its delivery. **One quiet machine meets it**, with compaction and
snapshots too. Three virtual machines on a slow network do not: they store 89%.

```sh
make compare-drill    # about 18 minutes; needs Linux, jq, 32 cores, and 100 GB of memory for the event shard's default budget
DRILL_FLAGS='--scale 1 --scenario long-rollout --duration 70s' scripts/compare-drill.sh keyspace
STORE_KEYSPACE=path/to/keyspace scripts/compare-drill.sh keyspace    # another build, with the same generator
```

Each cell is the median of three runs, with the worst in brackets. No run of Keyspace gave a wrong answer.

### One machine

The first two columns are commit 811f40d. The other three took turns on a machine whose host was busy, with Keyspace at 0eaa95f.
`first-working` is commit 11023be, the first build that passed the drill.

| | Keyspace | Keyspace, `long-rollout` | Keyspace, busy host | `first-working` | etcd |
|---|---|---|---|---|---|
| **Events stored and delivered per second** | **150,000** (150,000) | **150,000** (150,000) | 150,000 (150,000) | 126,089 (113,986) | 2,923 (2,786) |
| Events stored per second | the same | the same | the same | the same | 11,066 (9,055) |
| Event write p99 | 12 (14) ms | 15 (17) ms | 26 (49) ms | 569 (864) ms | 5 s, the deadline |
| Event delivery p99 | 12 (14) ms | 19 (21) ms | 27 (55) ms | 569 (864) ms | 75 (77) s |
| Quiet tenant's events stored | 100% | 100% | 100% | 100% (96%) | 14% |
| Lease renewals stored | 100% | 100% | 100% | 100% | 20% (19%) |
| Lease write p99 | 5.3 (6.6) ms | 6.9 (7.6) ms | 10.4 (13.9) ms | 11.2 (39.7) ms | 5 s, the deadline |
| Lease delivery p99 | 5.5 (6.7) ms | 7.1 (7.7) ms | 10.6 (14.0) ms | 11.5 (40.2) ms | 4.7 (5.7) s |
| Nodes declared dead | 0 | 0 | 0 | 0 | 47,929 (59,460) |
| Runs that kept the promises | 3 | 3 | 3 | 3 | 0 |
| Runs that held the lease gate | 3 | 3 | 1 | 1 | 0 |
| Cores busy in the store, for all the load | 14.1 | 14.6 | 13.9 | 15.0 | 18.1 |
| Peak memory of the store | 35 GB | 20 GB | 35 GB | 32 GB | 17 GB |
| Cores that the host withheld | 0 (0.1) | 0 (0.4) | 1.2 (3.7) | 3.7 (3.9) | 0.2 (3.1) |

- **A busy host decides the worst runs.** Keyspace held the gate in every run from which the host withheld under one core, and in no other.
  Of six runs of `long-rollout` at 0eaa95f, the one that lost 2.4 cores stored 147,314 a second, at a p99 of 336 ms. The one that lost 9.6 stored 81,255,
  and **failed the drill** with a lease p99 of 104 ms. `first-working` had the busier turns; in its run that lost only 0.6, it stored 147,779 at a p99 of 348 ms.
- **Only `long-rollout` has compactions and snapshots**: about 56 and three in each 70 s flood. Its events live 10 s, so they expire as fast as they
  arrive, and the watcher also gets 150,000 deletions a second.
- With Kubernetes' TTL, the default budget on this machine holds 61 s of the flood. After that the flooding tenants are [refused](../docs/overload.md).
- With etcd, many events are never sent, because 50,000 are in flight. Its delivery times are those of the events that arrived.

| CPU | |
|---|---|
| Event routers and replicas, for an event stored and delivered | 41 (45) µs |
| All of Keyspace, divided by the events stored | 94 µs |
| All of etcd, divided by the events stored; it refuses most | 1,600 µs |
| Event routers, for a refusal: all their CPU in the [tenfold overloads](#overload-on-one-core-at-29af93a), divided by their refusals | 4.9 to 6.2 µs |

### Three machines

Keyspace here is commit 16fe8f5. The other two columns were measured earlier, on other machines of the same kind.

| | Keyspace | `first-working` | etcd |
|---|---|---|---|
| **Events stored and delivered per second** | **134,114** (123,385) | 50,136 (43,785) | 2,573 (2,367) |
| Events stored per second | the same | 128,939 (108,697) | 19,705 (17,729) |
| Event write p99 | 840 (868) ms | 1,343 (1,581) ms | 5 s, the deadline |
| Event delivery p99 | 897 (1,638) ms | 59 (62) s | 83 (84) s |
| Lease renewals stored | 100% | 100% | 22% |
| Lease write p99 | 28 (43) ms | 57 (62) ms | 5 s, the deadline |
| Lease delivery p99 | 23 (43) ms | 59 (69) ms | 2.6 (3.6) s |
| Nodes declared dead | 0 | 0 | 47,671 (48,861) |
| Runs that kept the promises | 3 | 0 | 0 |
| Runs that held the lease gate, of 25 ms | 1 | 0 | 0 |

The run that held the gate stored and delivered 137,397 events a second. In the run with the worst lease figures, the host withheld 1.1 of the generator's cores.
Sets of machines differ, so these figures do not rank builds: commit bdadecd reached a median of 144,193 on the other columns' machines, and a4ace76 reached 145,760 in one run on a third set.

**The two event routers ran on the generator's machine**, and everything else on the three.
Put event routers beside their clients wherever the network is narrow. Between machines Keyspace compresses an event to a third, and etcd's clients
do not. With every router on the three, one run stored 127,767 events a second and delivered 124,841. It kept the promises, but its delivery p99 was 6.0 s and its lease write p99 46 ms.

A flood of expiring events nearly doubles the feed, since each deletion brings the event again. On the rig at half size (`drill rig --scenario events-and-leases --event-ttl 5s`, one run)
its watcher kept up: delivery had a p99 14 ms above the writes', and there was no relist.

On the other columns' machines the limit was the network. One connection carried 34 to 175 MB/s, depending on the pair, and the compressed flood is 41. Under load a machine's traffic
also stopped for 45 to 120 ms about every ten seconds.

| Compare-and-swaps of 256 bytes on one shard, a second | Runs | p99 |
|---|---|---|
| Keyspace, with a router on each of the three | 290,237, 292,426 and 275,248 | 149, 44 and 83 ms |
| etcd | 29,256, 28,150 and 29,946 | 247, 138 and 158 ms |

That is 9.9 times etcd for the middle of each. The two took turns on the same machines, and each figure is from 6 s at the store's best number in flight.
One of etcd's runs timed out at 2,048 in flight, and went on to the other settings. The command is `go -C conformance run ./compare -endpoints ADDRESSES -only peak`.

### Losing the lease leader in the flood

`--scenario leader-killed` with a 20 s flood. Three runs were on the busy host, at 0eaa95f. One was on three machines, at bdadecd, where a script outside the drill killed the leader.
Every event was stored, no renewal failed and no watch broke.

| | Longest gap in lease writes | Lease write p99 | Event write p99 | Event delivery p99 |
|---|---|---|---|---|
| One machine | 37 (40) ms | 6.3 (12.5) ms | 14 (31) ms | 16 (33) ms |
| Three machines | 56 ms | 17 ms | 42 ms | 78 ms |

The gate was missed in the run that lost 3.7 cores to the host, and in the run on three machines, where lease delivery had a p99 of 38 ms during the flood.

### With TLS

Three runs of the 60 s flood on the busy host, at 0eaa95f, with mutual TLS on every port. All kept the promises, and the first held the gate.

| Cores that the host withheld | Events stored and delivered per second | Event write p99 | Event delivery p99 | Lease write p99 | Cores busy in the store |
|---|---|---|---|---|---|
| 0.3 | 150,000 | 21 ms | 23 ms | 6.9 ms | 15.3 |
| 4.2 | 150,000 | 46 ms | 54 ms | 13 ms | 14.3 |
| 9.9 | 105,039 | 897 ms | 901 ms | 54 ms | 11.9 |

The cluster was `keyspace up` with `tls: {dir: certs}`, drilled with `--dir`, `--scale 1 --duration 60s` and the client certificate.

### Method

- **One machine** is virtual, with 32 AMD EPYC cores, 125 GB and one disk, and runs nothing else. Its host has other tenants. The store has cores 0 to 23,
  routers included, and the generator the other eight. Each machine first ran a flood of 25 s that is not counted, since a new virtual
  machine is slow to give out memory: without that, the first runs of slightly earlier builds stored 140,000 to 146,000 a second.
- **Three machines** are virtual, with 8 cores and 32 GiB each, and a fourth for the generator. Round trips take
  1 to 3 ms, through a tunnel that uses about a core of each. The event shard has `budget: 12GiB`, since its default there is less than a minute's flood.
  `first-working` also needed a budget for the nodes.
- Each run has a new store, with three replicas, real syncs and no TLS. Keyspace otherwise has its default settings, and is reached on its shard ports.
  etcd 3.7.4 has its defaults, but for an 8 GiB quota, and is reached on all three members.
- [The drill](../docs/drill.md) describes the load and the checks. There are 120,000 pods, a tenth of a full cluster's. The flood has eight
  connections, and puts about 50 requests on one before it turns to the next. One watcher reads all of it.

## Every call beside etcd

The figures are from a virtual machine that ran nothing else, with 32 AMD EPYC cores, 16 for the store and 16 for the clients, and
`-time 250ms -pods 60000`. Each is the median of three runs of commit 16fe8f5, with and without TLS in turn. Runs this short differ by a third
or more in single cells, and the machine's speed drifts between the two stores. **Bold** marks a figure over 1.25 times worse than etcd's.

### Calls through clientv3

A lone caller talks to etcd's leader, or to one router. The 128 callers share eight clients, which use every endpoint.

| Call | Lone, median µs: etcd | Shard port | Unified port | 128 callers, calls/s: etcd | Shard port | Unified port |
|---|--:|--:|--:|--:|--:|--:|
| Get, 100 B | 806 | 694 | 653 | 45,900 | 53,600 | 59,800 |
| Get, 7 KB | 839 | 630 | 695 | 30,600 | 53,500 | 58,500 |
| Get, 1 MB | 3,820 | 3,640 | 4,090 | 3,300 | 2,810 | 3,030 |
| Put, 100 B | 1,390 | 1,520 | 1,520 | 19,000 | 34,200 | 32,900 |
| Put, 7 KB | 1,730 | 1,600 | 1,440 | 11,200 | 23,700 | 23,600 |
| Put, 1 MB | 7,880 | 8,830 | 9,140 | 223 | 356 | 336 |
| Delete, 100 B | 1,250 | 1,390 | 1,430 | 20,400 | 39,000 | 40,700 |
| Delete, 7 KB | 1,250 | 1,400 | 1,380 | 22,100 | 42,600 | 44,100 |
| Delete, 1 MB | 1,280 | 1,440 | 1,430 | 8,790 | 17,100 | 15,400 |
| Txn of four keys, 100 B | 1,540 | 1,480 | 1,420 | 11,600 | 29,400 | 31,300 |
| Txn of four keys, 7 KB | 1,830 | 1,560 | 1,590 | 7,620 | 20,600 | 21,300 |
| Txn of four keys, 1 MB | 10,700 | 9,480 | 9,400 | 218 | 333 | 290 |
| Page of 500 keys, 100 B each | 2,770 | 1,680 | 1,850 | 4,730 | 12,100 | 12,400 |
| Page of 500 keys, 7 KB each | 10,400 | 9,280 | 9,370 | 613 | **428** | **477** |
| Count of 50,000 keys | 4,300 | 645 | 662 | 3,650 | 56,900 | 67,200 |
| Create a watch | 252 | **680** | **681** | 19,000 | **9,460** | **9,630** |
| Put, until its watch event | 1,350 | 1,400 | 1,520 | 20,800 | 37,000 | 37,100 |
| Grant | 1,260 | 1,370 | 1,300 | 18,600 | 39,100 | 41,000 |
| Keep-alive | 308 | **1,320** | **1,380** | 37,500 | 37,700 | 37,800 |
| Revoke | 2,440 | 1,230 | 1,670 | 946 | 37,800 | 25,000 |
| MemberList, which takes no shard | 291 | 268 | 262 | 92,900 | 158,000 | 181,000 |

With mutual TLS, for clients and between replicas:

| Call | Lone, median µs: etcd | Shard port | Unified port | 128 callers, calls/s: etcd | Shard port | Unified port |
|---|--:|--:|--:|--:|--:|--:|
| Get, 100 B | 1,040 | 690 | 667 | 32,400 | 62,400 | 57,300 |
| Get, 7 KB | 1,230 | 679 | 695 | 28,100 | 50,900 | 52,100 |
| Get, 1 MB | 6,850 | 4,920 | 5,900 | 2,360 | 2,490 | 2,400 |
| Put, 100 B | 1,610 | 1,370 | 1,400 | 17,000 | 39,100 | 36,300 |
| Put, 7 KB | 1,930 | 1,640 | 1,500 | 9,790 | 20,400 | 21,400 |
| Put, 1 MB | 11,000 | 11,000 | 11,500 | 255 | 308 | 322 |
| Delete, 100 B | 1,560 | 1,420 | 1,500 | 17,200 | 41,500 | 40,000 |
| Delete, 7 KB | 1,590 | 1,490 | 1,410 | 18,800 | 40,900 | 42,700 |
| Delete, 1 MB | 1,450 | 1,410 | 1,560 | 7,490 | 17,000 | 13,800 |
| Txn of four keys, 100 B | 1,720 | 1,450 | 1,540 | 11,000 | 30,600 | 29,500 |
| Txn of four keys, 7 KB | 1,870 | 1,660 | 1,520 | 7,520 | 18,400 | 19,200 |
| Txn of four keys, 1 MB | 11,800 | 11,800 | 12,500 | 227 | 342 | 287 |
| Page of 500 keys, 100 B each | 3,290 | 1,880 | 1,920 | 5,710 | 11,700 | 12,200 |
| Page of 500 keys, 7 KB each | 19,700 | 14,800 | 16,000 | 570 | **422** | **429** |
| Count of 50,000 keys | 5,800 | 628 | 649 | 3,670 | 60,400 | 64,200 |
| Create a watch | 361 | **696** | **658** | 16,900 | **9,400** | **9,580** |
| Put, until its watch event | 1,660 | 1,410 | 1,480 | 16,900 | 36,000 | 35,800 |
| Grant | 1,430 | 1,370 | 1,340 | 17,700 | 41,700 | 38,000 |
| Keep-alive | 510 | **1,490** | **1,430** | 19,400 | 38,000 | 35,600 |
| Revoke | 2,760 | 1,340 | 1,670 | 1,000 | 42,500 | 23,900 |
| MemberList, which takes no shard | 480 | 284 | 250 | 51,300 | 170,000 | 178,000 |

### Full lists

One client lists 60,000 pods of 7 KB, in ms. Each run takes the median of three lists. The floor is a server with no store, whose answers are ready in
memory: it shows what the client and one connection cost. The right half makes the same calls and does not decode the answers.

| | Through clientv3: etcd | Shard port | Unified port | Floor | Not decoded: etcd | Shard port | Unified port | Floor |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| RangeStream | 604 | 387 | 370 | 310 | 500 | 288 | 296 | 275 |
| Pages of 10,000 | 1,110 | 812 | 790 | 580 | 656 | 426 | 403 | 213 |
| Pages of 500 | 1,820 | 1,040 | 1,050 | 624 | 1,320 | 653 | 706 | 277 |
| Unpaged | 1,440 | 968 | 1,030 | 871 | 1,020 | 385 | 383 | 215 |
| RangeStream, TLS | 1,190 | 607 | 607 | 543 | 1,280 | 592 | 584 | 468 |
| Pages of 10,000, TLS | 2,240 | 1,150 | 1,170 | 880 | 1,880 | 762 | 741 | 529 |
| Pages of 500, TLS | 2,890 | 1,550 | 1,570 | 969 | 2,360 | 1,210 | 1,190 | 569 |
| Unpaged, TLS | 2,280 | 1,270 | 1,610 | 1,060 | 1,970 | 721 | 787 | 551 |

etcd counts the rest of the range for each page, so its paged lists slow down with size. These are **1.2 million pods**, 8.6 GB, in seconds through clientv3
(`-pods 1200000 -only "full list: (stream|pages of 10)"`, one run). The last column has no server and no connection: it is the client's decoding, which clientv3 does one response after another.

| | etcd | Shard port | Unified port | Times as fast | Floor | Decoding alone |
|---|--:|--:|--:|--:|--:|--:|
| RangeStream, as kube-apiserver 1.37 fills a cache | 10.1 | 6.8 | 6.8 | 1.5 | 6.2 | 3.5 |
| Pages of 10,000, as 1.34 does | 30.9 | 15.6 | 16.1 | 2.0 | 12.7 | 4.2 |
| Pages of 500, as kubectl asks | 385 | 20.4 | | 19 | | |

The last row is from one etcd member and one Keyspace replica on an 8-core virtual machine, four cores for each side. A list of over 20 s is not repeated within a run.

The target is five times etcd's speed, and only small pages meet it. A stream would have to take 2.0 s, which is less than its decoding alone. Large pages would have to
take 6.2 s, which is half the floor: the client receives a page, then decodes it, and only then asks for the next.

### Writes to one shard

Compare-and-swaps of 256 bytes, as kube-apiserver sends them, each store at its best number in flight. CPU counts every process of the store.

| Median (worst) | Stored/s | p99 | CPU for a write |
|---|--:|--:|--:|
| etcd | 28,100 (25,700) | 406 (924) ms | 354 (371) µs |
| Keyspace | 408,000 (356,000) | 31 (34) ms | 23 (25) µs |
| etcd, TLS | 26,100 (24,800) | 167 (423) ms | 504 (583) µs |
| Keyspace, TLS | 378,000 (371,000) | 32 (32) ms | 25 (26) µs |

Within a run, Keyspace stored 12.7 to 15.9 times as much. These runs are too short for snapshots. [One shard, flat out](../conformance/measuring.md#one-shard-flat-out) has a minute's load.

### Where etcd is faster

- **A keep-alive.** etcd answers from its leader's memory. Keyspace logs it, so it costs a write, and a lease keeps its deadline through an election.
  kube-apiserver sends none.
- **Creating a watch.** etcd answers from one member's memory. Keyspace makes a linearizable read, so that a new watch never starts in the past.
  clientv3 creates one at a time on each stream, so its rate follows that latency.
- **Many readers of 1 MB values or pages of pods** get 0.7 to 1.1 times etcd's rate. Their bytes cross a router as well.
- **A lone caller's small writes** take up to a seventh longer without TLS, for the same hop.
- **With few cores.** On an 8-core machine, with four for the store, a lone caller's small writes have taken up to 1.9 times etcd's time.

## One shard, flat out

The machine is virtual, with 32 AMD EPYC cores, 24 of them for the store, and runs nothing else. CPU counts every process of the store, the lease shard's too.
These are three runs of each, at commit 811f40d.

| | Stored/s | In the second half | p99 | CPU for a write | Snapshots | Lease p99 |
|---|--:|--:|--:|--:|--:|--:|
| Swaps | 466,000 | 403,000 | 77 ms | 28 µs | 3 | 11.3 ms |
| | 444,000 | 372,000 | 73 ms | 27 µs | 3 | 13.9 ms |
| | 484,000 | 466,000 | 61 ms | 28 µs | 3 | 10.1 ms |
| Creates | 269,000 | 245,000 | 150 ms | 40 µs | 7 | 8.4 ms |
| | 266,000 | 245,000 | 143 ms | 41 µs | 7 | 8.9 ms |
| | 259,000 | 232,000 | 158 ms | 42 µs | 7 | 8.8 ms |

**A shard does not sustain 500,000 writes/s here.** Swaps pass that in the first half minute, and then slow as history is freed and snapshots are saved.
No write was refused, no renewal failed, and leases kept their promise of 100 ms. Beside swaps they missed the [gate](../docs/drill.md#the-verdict) of 10 ms in every run.

The limit is the one goroutine that applies a shard's writes, which mostly waits for memory. [Stripes](../docs/stripes.md) divide that work.
Replicas with a disk each have not been measured.

## Overload

The command is `keyspace drill --scenario NAME --scale 1 --pods-per-node 1`, at commit 16fe8f5. There are 6,000 renewals a second, and
none failed. The gate is a p99 of 10 ms for the write and its delivery. Figures in bold miss a target.
The store and the generator shared 24 cores of a 32-core machine (AMD EPYC), with light work on the rest.

In the overloads three event replicas share one core, and store 54,000 to 83,000 events a second. The targets are 80% of that, a refusal p99 of 100 ms and a
quiet tenant's p99 of 50 ms. These figures are for the 24 s of tenfold load: the median of three runs, and the worst. Every quiet event was stored, none timed out, and none was answered over 2 s after the flood.

| Scenario | Lease p99, the worse of write and delivery | Sent/s | Stored, of capacity | Refusal p99 | Quiet p99 |
|---|---|---|---|---|---|
| `overload` | 2.8 (5.2) ms | 594,000 | 95 (92)% | 3.7 (4.1) ms | **112 (121) ms** |
| `overload-shares`: greedy shares at most 1.1% apart | 2.4 (6.3) ms | 637,000 | 102 (89)% | 6.5 (7.7) ms | **122 (138) ms** |
| `overload-crowd` | 2.6 (3.6) ms | 613,000 | 89 (88)% | 8.5 (9.0) ms | **106 (118) ms** |
| `overload-retry` | 4.5 (4.7) ms | 1,076,000 | 98 (**67**)% | **326 (362) ms** | **209 (223) ms** |

With the 12 s before that, at 1.3 times capacity, the quiet p99 is 178 to 528 ms. With heavy work on the machine's other cores, two runs stored only **59%**, and in one of them refusals took **1.1 s**.

The others are one run each, with 45 to 100 s of flood:

| Scenario | Lease p99, write / delivery | Also |
|---|---|---|
| `events-paused` | 2.2 / 2.2 ms | Refusal p99 2 ms; router memory flat; every event stored from 3 s after the outage |
| `events-no-quorum` | 2.0 / 2.0 ms | The same |
| `events-housekeeping` | 4.4 / 4.5 ms | All 150,000 events/s stored; quiet p99 9 ms |
| `events-full`, 128 MiB | 1.8 / 1.8 ms | Every quiet event stored, at a p99 of 4 ms |
| The same with `--namespaces 10000` | 2.2 / 2.3 ms | **90%** of quiet events stored: that budget is [too small](../docs/overload.md#limits) to tell them apart |
| `events-purged` | 2.9 / 3.0 ms | |
| `lease-flood` | 2.8 / 2.8 ms | 100,000/s stored until the budget refused it |
| `pod-flood` | 2.8 / 2.9 ms | 15,000 pods/s, all stored |
| `default-flood` | 3.6 / 3.7 ms | |
| `unified-port` | 5.2 / 5.3 ms | Only the promise of 100 ms applies |
| `one-connection` | 2.2 / 2.3 ms | The same; 50,000 events/s |

The long runs of `events-full` had a budget of 2 GiB. No process restarted, no key went early, and every quiet event was stored.

| Flood | Lease p99, write / delivery | Quiet p99 |
|---|---|---|
| 10 minutes, 10 namespaces (953553b, beside other tests) | 6.2 / 6.3 ms | 19 ms |
| The same with 10,000 namespaces | 4.5 / 4.6 ms | 12 ms |
| [75 minutes](seventy-five-minutes-at-the-budget.md), 10 namespaces, TTL of 3,660 s (1bb1291). The store had five cores, which is too few | **12.5 / 13.1** ms | **745 ms** |

After the 75 minutes, every flooding namespace had an event stored at the first try, 24 s after the flood.

[Sharing machines](../docs/isolation.md) has the figures across machines, on capped disks and on full links.

## The lease gate across machines

The gate is a p99 of 25 ms for a renewal and for its delivery. Each cell lists three runs of commit 7dee88e, and bold misses the gate.
In every run all 6,000 renewals a second were stored and delivered, and no answer was wrong. 150,000 events/s were offered.

| Routers | Conditions | Write p99, ms | Delivery p99, ms | Events stored, thousands/s |
|---|---|---|---|---|
| Beside the clients | Events expire | 12, 13, 16 | 13, 14, 17 | 135, 136, 104 |
| | And snapshots and a rebuild, on disks of 125 MiB/s | **50**, 18, 21 | **53**, 19, 23 | 114, 121, 131 |
| | And links of 1 Gbit/s | 21, 25.0, 23 | 21, **26**, 24 | 111, 107, 115 |
| On the store machines | Events expire | **53, 34, 40** | **28, 29, 28** | 109, 54, 48 |
| | All of the above | 24.6, **32, 28** | **27, 27, 27** | 71, 67, 70 |

**With routers beside the clients the gate held in seven runs of nine. With routers on the store machines it held in none.** The promise of
100 ms held for the 60,000 agents in all. Ten more agents ran on the flooding machine, and in one run of the last row their p99 was 109 ms.
In the last two runs of the fourth row, the host took 6 and 10% of the leaders' CPU time.

Three virtual machines of 8 cores held every shard, with the lease and event leaders both on one, which is the worst case. They were 1.5 ms apart,
through a tunnel with 60,000-byte packets that uses their own cores. The agents and the flood each had a machine of 6 cores, with
[a drill](../conformance/measuring.md#across-machines) that left out pods and wrote statuses for only 2,000 nodes. The event shard kept 5 s of history.
Where events only expire, they lived 10 s and the flood lasted 30 s. Elsewhere they lived 5 s, it lasted 50 s, and a follower was wiped after 33 s.

One machine with every replica on a single disk of 125 MiB/s held the gate at 21 ms in `events-housekeeping`, and stored 37,900 events/s (one run, 62a730d).

### Ten flooded replicas on two cores

Three machines of two cores each held a lease replica and ten event replicas, and were offered 100,000 events/s for 15 s. In three runs of commit bdadecd
the write p99 was **39, 41 and 43 ms**, every renewal was stored, and so were 52,000 to 65,000 events/s. At that load the machines' host
takes a sixth of their time, and even a real-time thread wakes 19 ms late.

## A million agents, and thousands of replicas

100,000 renewals/s and 3,333 node statuses/s for 33 s through three lease routers, with no pods and no flood (b6f9536). The lease and nodes shards shared three
8-core machines. Every write was stored and delivered.

| | Write p99 | Delivery p99 |
|---|---|---|
| Renewals | 15 ms | 18 ms |
| Node statuses | 367 ms | 463 ms |

[Performance](../docs/performance.md) has the figures for one event shard.

### Thousands of replicas

3,002 idle replicas and 8 routers ran on 25 machines (b6f9536), with 100 to 300 on most.

| What | Figure |
|---|---|
| An idle event replica | 0.5 to 0.95% of a core, by machine. 28 to 29 MiB resident, of which 18 MiB is the program, shared by all |
| `keyspace status` | 0.9 to 1.5 s, and 24 lines |
| `keyspace top` | 0.2 to 0.5 s, and 14 lines |
| The same two, with 3,014 replicas and 58 routers on 355 machines (890649d) | 0.8 s and 0.2 s |
| An idle unified router that is connected to them all, as the first two are | Half a core, and 370 MiB |

These were measured on one busy 32-core machine:

| What | Figure |
|---|---|
| An idle replica of any class, in a cluster of 24 (a2b1806) | 0.5 to 0.9% of a core, and 25 MiB |
| Placing 2,999 replicas on 300 machines (about 0c81935) | 0.3 s |
| `keyspace status` with TLS, and 2,999 stand-ins for replicas (about 0c81935) | 2.2 s from 2 cores, and 1.1 s from 8 |

With 170 to 200 replicas on two cores, which is more than they can carry even idle, 5 to 13% of them answered so late
that [`status`](../docs/running.md#status) showed them as down.

## What the sizes in the manual rest on, at 640632b or before

- Pods, nodes and default with 4 million objects, on three machines: 12 GB of memory and 1.5 cores in use on each.
- Leases and nodes for a million agents: 10 GB of memory in use, and 3.6 cores on the busiest.
- Ten flooded replicas of about 150 MB each filled a 4 GiB machine.
- On a one-core virtual machine, 6,000 renewals a second had a p99 of 60 to 145 ms with no flood at all.

## Costly clients, one by one, without TLS

Each figure is a run of `keyspace drill --scenario costly-NAME --scale 1 --duration 6s`, with the store and the generator on 16 cores, and other work on the
machine's other cores and its disk, or † on a quiet machine of 32 cores. Every renewal was stored and delivered, and every bystander's request was served. Figures in bold miss the gate.

| Scenario | Renewals' p99, the worse of write and delivery, ms | The offender |
|---|---|---|
| `lease-creates` | 18 | Refused for space |
| `lease-namespaces` | 10 | Refused for space |
| `sorted-reads` | 9 | Waits 1.1 s |
| `txn-lists` | 12 | Told that its reply is too large |
| `range-compares` | 19 | 3 a second served, the rest refused |
| `stale-swaps` | 12 | 5 a second served, the rest refused |
| `lease-rewrites` † | 13, 12, **43** | The same |
| `packed-rewrites` | 8 | 5 a second served, the rest refused |
| `hot-lease` | 13 | All served |
| `deleted-keys` † | 5, 5, 5 | Waits 0.15 s |
| `large-gets` | 10, 7, 6 | Waits 0.2 s |
| `large-puts` | 9 | Waits 1.4 s |
| `middling-puts` | 8, 14, 6 | Waits 0.4 s |
| `neighbour` | 15, 10, 8 | All served |
| `swaps` † | 21, 24, **27** | Refused what the shard cannot store |
| `updates` † | 6, 5, 13 | All served |
| `history` | 8 | Mostly refused. A replica took 416 MiB, with a budget of 256 |
| `empty-leases` | 7 | Refused for space |
| `unread-watches` | 5 | Its watches wait |
| `unread-lists` | 5 | Its replies are dropped |
| `pods` | 5 | Refused for space |

## The rollout without gets or TLS, at 5fccd61 or before

This load is now `--calls writes-only --plaintext`.

### Across machines

The rig plays the whole rollout on six machines made of one, with links of 1 Gbit/s. It needs 32 cores for the full size.

```sh
make build bin/etcd
keyspace drill rig --seed 7
keyspace drill rig --seed 7 --etcd bin/etcd
```

Each cell is the range of three runs on different seeds, on a virtual machine of 32 AMD EPYC cores. Keyspace stored every renewal, with no relist, timeout or wrong answer. Bold misses an aim.

| The whole rollout | Events stored/s | Delivered/s | Write p99 | Delivery p99 | Quiet p99 | Lease p99 |
|---|---|---|---|---|---|---|
| Keyspace, for 20 s | All | All | 21 to **59 ms** | 43 to 72 ms | 18 to 24 ms | 7.2 to 9.5 ms |
| etcd 3.7.4, which stored 12 to 16% of the renewals | 6,027 to 8,957 | 3,149 to 4,021 | 5 s, the deadline | 21 to 51 s | 5 s | 5 s |
| `--layout stores --link 10000`, for 10 s | **122,000 to 132,000** | The same | **254 to 418 ms** | **367 to 549 ms** | **59 to 161 ms** | 8.1 to 8.8 ms |
| `--layout both`, for 10 s | All | **83,000 to 123,000** | **85 to 134 ms** | **1.8 to 4.8 s** | 30 to 39 ms | 7.3 to 7.7 ms |
| `--link 700 --shard events:stripes=3`, for 12 s | **149,000** to all | The same | 40 to **255 ms** | 78 to **279 ms** | 31 to 48 ms | 12 to 19 ms |

- The first row's highest figures are all from one run. In the other two the write p99 was 21 and 35 ms. Pods were delivered at a p99 of 19 to 24 ms.
- With routers on the stores, the stores' twelve cores are the limit.
- In `both`, watchers of all pods ask for more than the clients' links carry, and fell 13 to 17 s behind. Nodes' own pods were delivered at a p99 of 53 to 113 ms.

| `--scenario events-and-leases`, for 12 s | Offered/s | Stored/s | Refusal p99 | Quiet p99 | Lease p99 |
|---|---|---|---|---|---|
| `--flood 2.2`; all that was stored was delivered | 330,000 | 290,000 to 323,000 | Not recorded | 34 to 47 ms | 12 to 16 ms |
| `--link 200 --flood 0.2 --surge 20`, in the surge | 600,000 | 47,000 to 65,000 | 6 to 27 ms | 48 to **53 ms** | 19 to 21 ms |
| `--store-cores 1 --flood 0.2 --surge 10`, in the surge | 300,000 | 90,000 to 109,000 | 5 ms | 47 to **53 ms** | 9.2 to 9.6 ms |

Every quiet event was stored, and each surge was over within a second of its end. Each store sends the flood once, at about 300 bytes an event.
So the roofline is about 390,000 events a second at 1 Gbit/s, and 75,000 at 200 Mbit/s. At 150,000 a second, the events and renewals keep 4.4 of the stores' cores busy.

### On separate machines

Three runs of the whole rollout at full size, with a flood of 20 s. The aim here is 80% of the roofline or all 150,000 events/s, and **one run met it**.
None met the aims for events' latency, and they are from a build whose credit could aim for up to 80 ms. The excess was refused, no event timed out, no watcher had to list again, and no answer was wrong.

| Run | 1 | 2 | 3 |
|---|--:|--:|--:|
| The slowest link on the flood's way, MB/s | 38 | 36 | 49 |
| Roofline, events/s | 127,000 | 120,000 | 163,000 |
| **Events stored per second, all delivered** | 127,052 | 83,794 | 90,713 |
| Share of the roofline | 100% | 70% | 56% |
| Event write p99, ms | 147 | 244 | 185 |
| Event delivery p99, ms | 1,458 | 254 | 234 |
| Quiet tenant's write p99, ms; all were stored | 65 | 121 | 102 |
| Pod delivery p99, ms | 36 | 30 | 29 |
| Lease write p99, ms; all were stored | 16 | 13 | 13 |

- There are three stores, and three clients with their own routers (`runs: routers`). Each is a virtual machine of 8 AMD EPYC cores and 32 GiB. Their network is a tunnel that
  uses those cores, with round trips of 2 ms or more. Their speeds differ by up to a factor of two.
- One client runs `keyspace drill --scenario events-and-leases --scale 1 --nodes 10`, which has the whole flood and its watcher. The other two each run
  `--scenario whole-rollout --scale 0.5 --event-rate 2`, and the pod and lease figures are the worse of theirs. All share a start time, and each run has a new seed.
- Before each run, the flood's four links (client to leader, to follower, to follower, to client) carry TCP at once for 1.5 s. The roofline is the slowest, divided by 300 bytes.

### On one machine

```sh
make compare-drill    # about 18 minutes; needs Linux, jq, 32 cores and 100 GB of memory
DRILL_FLAGS='--scale 1 --scenario long-rollout --duration 70s' scripts/compare-drill.sh keyspace
STORE_KEYSPACE=path/to/keyspace scripts/compare-drill.sh keyspace    # another build, with the same generator
```

The store has cores 0 to 23, routers included, and the generator the other eight. The flood lasts 60 s. Only `long-rollout` has compactions and snapshots, since
its events live 10 s.

In three runs of `keyspace drill --scale 1 --duration 30s`, where the store and the generator share all 32 cores, every event was stored and delivered. The p99 was 18 to 21 ms for an event's
write and 5.6 to 8.3 ms for a renewal, and the store kept 11 to 12 cores busy.

## Every call beside etcd, at 29af93a or before

These are from before a linearizable read waited for the writers. [The manual](../conformance/measuring.md#every-call-beside-etcd) has the method.
The figures below are from `-time 400ms -pods 40000`, without TLS, on 16 cores of an AMD EPYC virtual machine: eight for the store and eight for the clients.
Other work shared the disk and the other 16 cores, so a single cell can differ by half between runs. **Bold** marks a figure over 1.25 times worse than etcd's.

### Calls

Each is the median of three runs.

| Call | Lone, median µs: etcd | Shard port | Unified port | 128 callers, calls/s: etcd | Shard port | Unified port |
|---|--:|--:|--:|--:|--:|--:|
| Get, 100 B | 986 | 601 | 584 | 37,000 | 62,700 | 62,400 |
| Get, 7 KB | 1,050 | 544 | 519 | 38,500 | 52,500 | 55,200 |
| Get, 1 MB | 3,570 | 3,160 | 3,130 | 3,490 | 3,420 | 3,060 |
| Put, 100 B | 1,850 | 1,480 | 1,600 | 17,400 | 46,700 | 34,700 |
| Put, 7 KB | 1,950 | 1,900 | 1,640 | 9,180 | 17,700 | 16,900 |
| Put, 1 MB | 8,230 | **10,500** | **12,600** | 179 | 217 | 273 |
| Delete, 100 B | 1,500 | 1,700 | 1,770 | 19,600 | 44,900 | 40,400 |
| Delete, 7 KB | 1,630 | 1,730 | 1,580 | 16,700 | 46,500 | 49,500 |
| Delete, 1 MB | 1,840 | 1,560 | 1,690 | 6,630 | 15,200 | 11,400 |
| Txn of four keys, 100 B | 2,040 | 1,880 | 1,750 | 9,560 | 34,600 | 32,000 |
| Txn of four keys, 7 KB | 2,390 | 2,220 | 1,700 | 6,440 | 17,900 | 17,600 |
| Txn of four keys, 1 MB | 9,660 | 10,900 | **12,500** | 188 | 234 | 239 |
| Page of 500 keys, 100 B each | 2,300 | 2,100 | 1,830 | 3,620 | 10,500 | 10,400 |
| Page of 500 keys, 7 KB each | 13,900 | 9,620 | 8,970 | 681 | 585 | 616 |
| Count of 50,000 keys | 7,990 | 514 | 478 | 1,240 | 58,400 | 72,700 |
| Create a watch | 264 | **598** | **504** | 28,100 | **10,700** | **12,400** |
| Put, until its watch event | 1,260 | **1,630** | **1,770** | 18,900 | 24,400 | 24,800 |
| Grant | 1,590 | 1,430 | 1,520 | 16,200 | 52,800 | 52,400 |
| Keep-alive | 318 | **1,840** | **1,650** | 31,900 | 37,500 | 39,400 |
| Revoke | 2,900 | 1,360 | 2,010 | 1,060 | 54,300 | 23,600 |
| MemberList, which takes no shard | 289 | 233 | 257 | 90,500 | 154,000 | 133,000 |

### Full lists

One client lists 40,000 pods. Times are in ms, the median of three lists in one run. The right half makes the same calls and does not decode the answers.

| | Through clientv3: etcd | Shard port | Unified port | Floor | Not decoded: etcd | Shard port | Unified port | Floor |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| RangeStream | 595 | 289 | 189 | 228 | 365 | 224 | 197 | 172 |
| Pages of 10,000 | 1,083 | 784 | 554 | 406 | 554 | 299 | 309 | 184 |
| Pages of 500 | 1,739 | 622 | 742 | 553 | 1,339 | 360 | 447 | 266 |
| Unpaged | 1,097 | 609 | 581 | 668 | 574 | 258 | 250 | 188 |

## Failovers and sick machines, at 29af93a

| The lease shard's leader | Longest gap | Slowest write | Failed writes |
|---|---|---|---|
| Is stopped | 15 ms | 24 ms | 0 |
| Is killed | 45 ms | 62 ms | 0 |
| Is paused | 205 ms | 211 ms | 0 |
| Is cut off from everything, or from its peers | 212 ms | 214 ms | 0 |
| Cannot send to its peers, or cannot hear them | 255 ms | 257 ms | 0 |
| Is cut off from the routers alone | 403 ms | 409 ms | 0 |
| Has a sync that hangs, or takes 1 s | 10 ms | 13 ms | 0 |
| Has a sync that fails | 52 ms | 67 ms | 0 |
| Stops applying | 286 ms | 288 ms | 0 |

Each is the worst of three tries per fault, with release 29af93a on 16 cores. Three replicas and two routers ran on
loopback with default timings, under 6,000 compare-and-swaps/s from clientv3 and 2,000 events/s. Cuts are made by a
proxy. A gap is the time between two acknowledgements, so it includes any stall of the client itself. On a machine starved
of CPU, a failover can outlast the routers' wait, and then writes fail. To repeat it:

```sh
go -C conformance test ./faults -run '^$' -bench Failover -benchtime 3x
```

### Sick machines and power cuts

| Under 150,000 events/s and 6,000 renewals/s | Events stored | Lease p99 |
|---|---|---|
| One machine's disk falls to 10 MiB/s, whatever it leads | 95% | 39 ms |
| Every disk falls to 20 MiB/s | 23%; the rest are refused | 72 ms |
| The event leader is paused | None for 254 ms | 17 ms |
| An event replica is emptied, on links of 1 Gbit/s | 94%, while it gains 46 MB/s | 26 ms |

| Every store loses power, with 1.2 million pods, 2.1 million events and 2.7 million other objects | Serves again, after the supervisors start |
|---|---|
| Leases | 0.94 s |
| Events, with no flood under way | 2.7 s |
| Pods, under 1,000 writes/s | 5.6 s |

Each is the worst of three tries or more, on three 8-core virtual machines with `keyspace drill --calls writes-only` and the routers on three others. The first table leaves out the first second of a slow disk.
In a flood a shard saves [fewer snapshots](../docs/storage.md#snapshots), and replays about 350,000 events a second.

## Overload on one core, at 29af93a

```sh
keyspace drill --scenario overload --scale 1 --pods-per-node 1    # also overload-shares, overload-crowd and overload-retry
```

These hold three event replicas to one core, and offer them ten times their capacity beside 6,000 renewals a second. The targets are 80% of that capacity stored,
a refusal p99 of 100 ms, a quiet tenant's p99 of 50 ms, and the [lease gate](../docs/drill.md#the-verdict).

Each cell is the range of three runs of release 29af93a, without gets or TLS, on a virtual machine of 32 AMD EPYC cores. No event timed out. Bold misses a target.

| Scenario | Sent/s | Stored, of capacity | Refusal p99 | Quiet p99 | Lease p99 |
|---|---|---|---|---|---|
| `overload` | 388,000 to 437,000 | **63** to 82% | 3.4 to 3.9 ms | **64 to 97 ms** | 5.1 to 5.5 ms |
| `overload-crowd` | 404,000 to 505,000 | **63 to 74%** | 5.6 to 12 ms | **70 to 95 ms** | 5.1 to 6.2 ms |

## Watches, at 29af93a

| Load | Result | Command |
|---|---|---|
| One router delivers 250 MB/s: 5,000 pod updates/s with `prev_kv`, to 3 watchers of all and 30,000 narrow ones | 1.4 to 2.2 core-seconds a GB, and a p99 of 13 to 22 ms from write to delivery | `go test ./etcdapi -run NONE -bench PodWatchers -benchtime 50000x`, in `conformance/` |
| 6,000 streams, each owed megabytes, are never read | The router peaks at 154 MiB (one run) | `go test ./etcdapi -v -run UnreadWatches -unread-watches 6000` |

Both are of release 29af93a. The first row is three runs on 16 cores of an AMD EPYC virtual machine whose other 16 were busy. [Performance](../docs/performance.md) has the whole rollout across machines.

## Stripes on many machines, without gets or TLS

One run each of [the drill](../conformance/measuring.md#across-machines) with `--calls writes-only`, which is [much lighter](../docs/performance.md) than what kube-apiserver sends. It ran on virtual AMD EPYC machines with 4 GiB for each core, with real syncs and without TLS.
Their network is a tunnel that uses the machine's own cores, with round trips of about 3 ms. Their speeds differ by up to a factor of two, and
their hosts withhold up to a fifth of a busy one's time. Routers ran beside the generators.
No generator whose report was kept saw a wrong answer, a lost write or a gap in a watch.

**The largest run with stripes had 80 stores.** Nothing has run on 1,000 machines.

### Events against machines

There is a stripe for each store, unless the row says otherwise. Five stores hold the leases of 60,000 agents. Each generator sends one namespace's flood to all stripes through its own router, and watches that namespace.

| Stores | Generators | Offered per second | For | Stored per second | Write p99 | Delivery p99 | Lease write p99 |
|---|---|---|---|---|---|---|---|
| 9 of 2 cores | 3 | 150,000 | 12 s | 129,000 † | 868 ms | 938 ms | 45 ms |
| The same, of which one loses power for 8 s | 3 | 150,000 | 40 s | 123,000 | 1.5 to 5 s | 1.6 to 4.9 s | 64 to 295 ms |
| 26 of 4 cores, with a TTL of 10 minutes and a budget of 56 GiB | 3 | 150,000 | 15 min | All | 55 to 63 ms | 92 to 109 ms | 19 to 21 ms |
| 80 of 2 cores, with 75 stripes | 16 | 1,040,000 | 30 s | **1,012,000** | 0.8 to 1.4 s | 1.0 to 1.7 s | 49 to 64 ms |

A range is over the generators. † is one generator's figure times three.

- **Nine do not carry the whole flood.** The hash gives a slow machine as much as a fast one, and several were out of CPU. Their tunnels and hosts took about half of it.
  In the second row a host also withheld five of one generator's eight cores. That generator had the highest figures, had 44,000 writes time out, and broke the promise of 100 ms. Its count of wrong answers was not kept.
- Eighty store 88% as much for each machine as nine. The [ordering group](../docs/stripes.md#how-it-works) has [machines of its own](../docs/cluster-file.md#placement) there, and its leader's was 89% busy.
- Over the last four of the 15 minutes, a store with four event replicas stayed at 6.0 to 6.4 GiB of memory, and 3.3 to 4.5 GiB of disk.
- Every renewal was stored, but only the machines of 4 cores held the stricter lease gate of 25 ms.
- At 1,000 machines the first limit would be the ordering group's leader, which takes a report for every stripe's commit. The next is that every router talks to every stripe:
  batches shrink, and each watching router makes each stripe scan all of its changes.

[Performance](../docs/performance.md) has the figures for three stores.

## What an Event costs kube-apiserver

With 64 clients, three rounds of 4 s stored 678 to 727 Events for each core-second of one kube-apiserver 1.34.3, with protobuf, a bearer token and no authorizer or audit log. The clients and the store
shared 16 AMD EPYC cores with it, on a machine that was busy with other work.

```sh
go -C conformance/kubernetes test -v -run EventCost . -event-cost 8s
```

## A replica's memory, at 5fccd61 or before

One store, without Raft or a network, so no value is packed. Keys are 56 bytes. Each column is one run, with its snapshot in memory, on 16 cores
of a busy AMD EPYC virtual machine, on which times vary by a factor of two.

```sh
go test ./internal/replica/state -run '^$' -bench Scale -benchtime 1x -timeout 30m -keys 1200000 -value 7000
```

| Objects × value | 1.2M × 7,000 B | 4M × 700 B | 4M × 256 B |
|---|---|---|---|
| Keys and values | 8.5 GB | 3.0 GB | 1.2 GB |
| Resident size ÷ keys, values and history: loaded | 1.03 | 1.15 | 1.30 |
| … after rewriting up to 2M at random | 1.02 | 1.14 | 1.27 |
| … at once after deleting nine keys in ten, scattered | 1.18 | 1.36 | 1.62 |
| … two minutes after that | 1.17 | 1.33 | 1.41 |
| A page of 500 with its count, 25,000 updates back | 0.3 ms | 0.8 ms | 0.7 ms |
| Whole list at that revision, with a count on each page | 6.0 s | 2.9 s | 1.1 s |
| HashKV | 2.6 s | 1.1 s | 0.6 s |
| Loading a snapshot | 4.8 s | 1.9 s | 1.3 s |

Small values cost more for each byte, and packed ones are small. That is why a budget counts 100 bytes more for each key.

A replica's process adds its buffers and 32 to 128 MiB of room for garbage, which matters below a few gigabytes. The drill's events, which are 690 bytes and
count about 430 against the budget, raise a replica's resident size by 590 to 620 bytes each at 600,000, and by about 490 at three million.
That is from `keyspace drill --calls writes-only --dir D --scale 0.01 --event-rate 100000 --duration 6s --keep`, in four runs, and two more that went on.

## Leases through real apiservers, at 29af93a

In [`TestPromise -full`](../conformance/README.md#kubernetes), 1,000 nodes renew every 2 s through two kube-apiserver 1.34.3, with the FlowSchema and the real node lifecycle controller. For 20 s, 64 clients create
Events through the apiservers, and 600,000 writes/s are offered straight to the event shard. Then that shard loses quorum for 20 s, with 2,048 such clients.

| Phase | Lease updates that succeeded | p99 of the whole call |
|---|---|---|
| Flood | All | 40 and 57 ms |
| No quorum | All | **122 and 143 ms** |

These are two runs of release 29af93a, with no gateway and everything on 16 AMD EPYC cores, half of what the test is sized for. Do not let other work starve the cores that apiservers and the store share:
[nodes have been lost that way](../journal/under-a-real-apiserver.md#again-with-credit-and-the-leadership-policy).

## One shard flat out, at 29af93a

| Creates, one run each on 32 AMD EPYC cores | Stored/s | In the second half | Write p99 | CPU for each | Lease p99 |
|---|--:|--:|--:|--:|--:|
| One Raft group | 253,502 | 229,150 | 391 ms | 40 µs | 8.7 ms |
| `-stripes 2` | 331,449 | 319,335 | 218 ms | 48 µs | 18 ms |
| `-stripes 3` | 349,377 | 300,147 | 229 ms | 49 µs | 34 ms |

These runs are of release 29af93a. No write was refused and no renewal failed. The aim of 600,000 creates a second is not met.

## Import and export, at 5fccd61 or before

A million objects of 700 bytes in two etcd 3.7.4 clusters of one member, with 32 clients writing throughout. This is one run, with every process on 16 AMD EPYC cores.

| | Copy | Compare | Write freeze |
|---|---|---|---|
| Import | 9.5 s | 5.8 s | 0.46 s |
| Export | 15.1 s | 5.2 s | 0.16 s |

```sh
go -C conformance test ./migrate -v -run ThereAndBack -objects 1000000 -writers 32
```

An import's freeze also lasts until you have stopped etcd, which the table leaves out. It grows with the number of TTL leases, since each is read during it. An export's grows mainly with those that clients keep renewing.
`TestCutoverAndRollback` in [conformance/kubernetes](../conformance/kubernetes) moves two real apiservers and a controller manager there and back.

## A split, at 5fccd61 or before

Moving 500,000 keys of 2 KB on 16 AMD EPYC cores took 10 s to copy and 5 s to compare. The cutover took 21 ms, no call failed, and the longest gap between one client's
writes was 32 ms (`go -C conformance test ./etcdapi -v -run 'TestSplit$' -split-keys 500000`, one run).

## Sizes for a million nodes

The manual estimated 3 machines of 8 cores and 32 GiB for leases and nodes, and 51 for 20 million pods in 17 stripes. The flood of 2,500,000 events/s was not reached.

## With gets and TLS, at 828c2e1f or before

Each cell is the range of three runs on 32 AMD EPYC cores. An Event cost the gateway 110 to 130 µs, and a flooded apiserver 2.6 to 2.9 ms.

### At the kubelet

In [the drill of kubelets](../docs/kubelet-drill.md), 15,000 nodes offer 37,500 Events/s to one kube-apiserver 1.34.3. Every renewal was stored, and no answer was wrong.
Every run with a gateway kept the promise of a lease p99 within 100 ms. **All the others broke it, and only one run, forwarding, met the gate of 25 ms.**

| | Events stored/s | Lease p99 | Quiet p99 |
|---|---|---|---|
| A gateway that [writes directly](../docs/direct-writes.md) | 37,420–37,490 | 30–39 ms | 36–60 ms |
| A [gateway](../docs/gateway.md) that forwards | 2,920–3,820 | 21–40 ms | 24–34 ms |
| Split etcd, no gateway | 3,270–3,430 | 696–1,081 ms | 10 s, the deadline |
| Release 5fccd61, no gateway | 4,770–5,350 | 549–684 ms | 10 s |
| The first version, 11023be, no gateway | 2,960–5,230 | 729–1,188 ms | 10 s |

The last two rows are from an earlier form of the drill. The drill's watcher kept up with the Events in all, but an ordinary client-go watcher took only 23,000 a second.
With direct writes, the nodes themselves sent 1% of renewals over 8–11 ms late, which counts in the p99.
The host withheld 1.1 cores in forwarding's worst run, 3.8 in 11023be's, and at most about one in the others.

[On separate, noisier machines](kubelets-on-separate-machines.md), in one run each of 9e6e6a22, 15,000 nodes stored 37,494 Events/s with a lease p99 of 75 ms.
**60,000 nodes broke the promise:** six gateways stored 124,787 a second at 1,589 ms, and twelve, with no watcher of Events, 149,263 at 106 ms.
Every renewal was stored, but a fault of the drill's own made its watches late and incomplete.

### The whole rollout

At the store, [the rig](../conformance/measuring.md#the-rig) plays 60,000 nodes, 32 apiservers and 150,000 events/s, of which nine in ten are a get and a swap. Three stores have 4 cores and a link of 1 Gbit/s each.
The aim is every event stored, with a p99 under 50 ms for the write and 100 ms for its delivery. **Keyspace stored every event in one run of three, and missed both times in all.**

| | Stored and delivered/s | Write p99 | Delivery p99 | CPU per event | Lease p99 | Cores withheld |
|---|---|---|---|---|---|---|
| Keyspace | 126,000–150,000 | 0.25–0.56 s | 0.35–2.9 s | 62–73 µs | 10–13 ms | 0–0.6 |
| 5fccd61 | 53,000–62,000 | 0.75–0.93 s | 0.76–0.94 s | 138–146 µs | 9–12 ms | 0.2–1.3 |
| 11023be | 10,000–17,000 | 1.2–2.6 s | 12–16 s | 180–186 µs | 7–**105 ms** | 0–1.2 |
| Split etcd | 15–97 | 5 s, the deadline | | | **2.2–4.0 s** | 0–7 |
| The same, at a `tenth` | 4,980–6,650 | 3.2–4.2 s | 4.4–7.0 s | 1 ms | **125–161 ms** | 0 |

The last three rows were timed earlier. etcd has no routers beside its clients, so watches fill its links, and it stored 48–78% of renewals. A tenth of the flood, with no pods and two apiservers, leaves the links free.

### Other loads

Every renewal was stored, and no answer was wrong. Bold misses the [lease gate](../docs/drill.md#the-verdict), which is 25 ms on the rig and 10 ms on six cores.

| Load | Is | Events/s | Write p99 | Lease p99 | Cores withheld |
|---|---|---|---|---|---|
| `stripes` | The rollout, on three stripes. Delivery's p99 was 0.6–7.1 s | 98,000–150,000 | 0.2–0.4 s | 15–20 ms | 0–0.2 |
| `stripes`, 5fccd61 | | 32,000–35,000 | 2.5–3.1 s | 11–13 ms | 0.2–1.3 |
| `six-cores` | 100,000 events/s for `keyspace up` | 83,000–100,000 | 0.2–0.5 s | **11.3–11.9 ms** | 0 |
| `six-cores`, 5fccd61 | | 28,000–34,000 | 1.0–1.4 s | 9.1–9.4 ms | 0 |
| `flat-out` | 300,000 events/s, with no pods | 127,000–133,000 | 0.4–1.7 s | 11–13 ms | 0–0.1 |
| `encrypted` | The rollout, with values that do not pack. Pod watches were 1.6–6.8 s late | 8,800–17,000 | 1.3–2.7 s | 20–**57 ms** to deliver; two runs missed | 0–0.2 |
| `killed`, 5fccd61 | The event leader is killed. Writes stopped for 81–103 ms | 47,000–60,000 | 0.8–1.1 s | 10–15 ms | 0.1–2.2 |
| `paused`, 5fccd61 | It is paused. Writes stopped for 248–274 ms | 40,000–62,000 | 0.6–1.1 s | 8–17 ms | 0–3.5 |
| `pod-job`, 5fccd61 | 40,000 pods a minute reach 16 apiservers at a p99 of 31–45 ms | | | 6–8 ms | 0–0.1 |
| `leases`, 5fccd61 | Renewals alone, on 2.2–2.4 cores | | | 5–8 ms | 0–0.4 |
| `six-cores-x6`, 5fccd61 | 600,000 events/s. The quiet tenant's p99 was 3.2–3.8 s | 22,000–36,000 | 4–5 s | **13–14 ms** | 0–0.1 |

**`encrypted` carries fewer events than 5fccd61 did**: 22,000–28,000 in earlier runs, which failed 4–29% of pod writes. None fails now.
In one run each of `flat-out` and `encrypted`, the quiet tenant's p99 passed 1 s.

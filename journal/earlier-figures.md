# Figures that left the manual

Each was measured on code older than the present flow control, packing and stripes, or on several builds, and is kept here as it was printed.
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

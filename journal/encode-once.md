# Encode once

**Problem.** An event was packed by the router's link, unpacked by the leader, packed as an entry, packed again for each follower,
kept plain by every replica, and packed once more for each feed. A 700-byte event took 900 bytes in each replica.

## Where the time went

640632b under the drill's flood on one busy machine (ten cores for the store, about 70,000 events/s stored, four seconds of `perf`). On one machine links do not pack,
so the leader's two further packings are not in these figures. Times are for one event. A floor is what the stage must do, at this machine's speed for that kind of work.

| Stage | Share | Time | Floor | The floor is |
|---|--:|--:|--:|---|
| Leader: read from routers, check | 7% | 0.5 µs | 0.2 | One copy, one checksum, one parse |
| Leader: pack the entry | 8% | 0.5 | 0.1 | Packing keys alone |
| Leader: send to followers and routers | 7% | 0.5 | 0.2 | Three copies of 300 bytes |
| Leader: read changes for the feed | 7% | 0.4 | 0.1 | One copy |
| Each replica: write and sync the log | 9 to 15% | 0.6 | 0.2 | A sync for every 500 events |
| Each replica: apply | 19 to 26% | 1.1 to 1.3 | 0.7 | A search with its cache misses overlapped, and one copy |
| Each replica: fault in fresh memory | 21 to 34% | 1.4 | 0.05 | Clearing 400 bytes. Here the virtual machine's host must also find each page, so the cost follows the bytes kept |
| Each replica: Go's scheduler and its monitor | 12 to 17% | 0.8 | near 0 | It follows commits, not events |

So two things decide the cost: the bytes kept, and [the number of commits](fewer-commits.md). Packing itself was the smaller part.

## Blocks, or single values with a dictionary

The real objects are what kube-apiserver 1.34 stored for 150 varied Deployments in 25 namespaces on 300 nodes, with the real controllers and scheduler, while every pod crashed
three times (`TestRecordCorpus`). Each dictionary was learned from the 4 MiB before the last third of the writes, and everything was measured on that third, in the order of writing.
The trial is `TestRivals` in `internal/wire/packing`, at commit 6d4a889. Cells are bytes, and then µs to pack and to unpack one value, on busy cores where S2 ran at half its usual speed.

| | Real events, 773 B | Real pods, 5,448 B | Drill's events, 692 B | Drill's pods, 7,009 B | Random, 700 B |
|---|---|---|---|---|---|
| S2, alone | 578; 1.1, 0.6 | 2,554; 6.5, 2.6 | 625; 0.8, 0.5 | 3,896; 5.1, 1.8 | 700; 0.5 |
| S2, blocks of 8 | 269; 0.7, 0.4 | 1,200; 4.5, 2.0 | 389; 0.6, 0.2 | 3,488; 5.2, 1.5 | 700; 0.3 |
| S2 and Huffman, blocks of 64 KiB (the old link) | 127; 1.3, 0.6 | 905; 8.8, 3.7 | 246; 1.3, 0.6 | 2,445; 13, 5.7 | 700; 0.5 |
| zstd, blocks of 64 KiB | 103; 2.4, 0.6 | 781; 16, 3.7 | 220; 3.2, 0.5 | 2,167; 31, 5.5 | 700; 0.5 |
| S2 with a dictionary (64 KiB is its most) | 221; 2.5, 0.7 | 938; 5.7, 1.9 | 309; 2.1, 0.4 | 3,196; 15, 2.4 | 700; 2.4 |
| zstd with our dictionary's text | 229; 29, 4.2 | 517; 35, 11 | 263; 15, 4.5 | 1,450; 42, 11 | 700; 22 |
| **Ours** | 163; 3.9, 1.1 | 448; 13, 2.8 | 248; 2.1, 1.0 | 1,522; 18, 7.0 | No dictionary is added |

Large blocks are smaller for events, since neighbours in time share a pod and a node. But they exist only in a flood: at a pod shard's thousands of writes a second a batch
has a few values. And in memory a block must be unpacked whole, 50 µs for 64 KiB, for each get, and for each key of a list, whose order is not the blocks'. One live
value also keeps its whole block. Single values have none of that, and on pods they are half the size of the best block.

Neither library suits single values. zstd resets its tables for each, and S2 has no entropy coder, without which UIDs and names cost twice what they must.
Ours is LZ against the dictionary and the key, with one Huffman code that is part of the dictionary, so a value carries no tables. Its one idea of its own is the
diagonal: objects of a kind differ in fields of nearly fixed size, so most steps go on in the same example and take two or three bytes.

| Tried | Real events | Real pods | Drill's events |
|---|--:|--:|--:|
| Text of 128 KiB | 171 | 706 | 238 |
| 256 KiB | 162 | 508 | 230 |
| 512 KiB, every third word indexed, every second sought | 157 | 423 | 236 |
| The same, every fourth sought (kept: a quarter to a third quicker on events) | 163 | 448 | 248 |

**In a router, packing takes two to three times what it does in a benchmark**: 8 µs an event at first, half of it waiting for the index. A router streams so much between two values that the index has left the cache.
One short run each on the half-size rig, on busy cores:

| | µs in `Pack` | |
|---|--:|---|
| Look up every word in a loop of its own, so that the reads overlap | 8.1 | It looked up three times as many |
| The same behind a filter of an eighth the size | 5.9 | |
| The filter, and only the words that the parse reaches | 5.9 | Kept. Real pods also came out smaller |
| And no lookups in a gap after which the diagonal goes on | 4.7 | Real pods were 587 bytes, not 422 |

Values are packed before the queue, outside its lock, so at five times the flood the routers spent 45% of their CPU on packing, mostly writes that they then refused. A flow that has been refused
is now not packed until the queue moves, which brought that to 19%. At first one stored value in twenty was then plain: its write had waited for the lock behind the answers that made room for it.

So the events routers take about half as much CPU again as they did, and the stores less. That is a poor trade where routers share the stores' cores.

## Who has which dictionary

- **The leader learns**, from live values near the end of its log, and judges on the newest quarter, which it did not learn from. Routers see plain values for free, but sixty of them would add sixty dictionaries.
  It uses one part in 200 of a core. A new dictionary must save a 32nd more than the last, and more as more are held, so there are never over 32.
- **A flood gets a quick lesson.** The leader first looked every 100 to 500 ms, and kept to its pause. A flood's first second then went plain, overflowed the leader's link, and had a p99 of 115 ms.
  Now a fourfold rise in the rate of writes brings a lesson from 256 KiB at once, and a full one a second later, and a new dictionary sends a beacon.
- **It goes through the log**, so it is as durable as any value that follows it. A snapshot has each dictionary that its versions need.
- **Its name is its hash.** A number would be reused after a restore or a forced recovery, and a router's old copy would then unpack a value to other bytes without any error.
- **Writes may use the newest four.** Older ones go when their last version is freed, which is at different times on different replicas, so no outcome may depend on them.
  A write that names another is refused, unapplied. A router packs only with the one that the last beacon named, so that needs a restore to come between.
- **A read lists the dictionaries that its router holds**, and the replica unpacks the rest itself. We first meant the router to fetch what a page named. That dictionary could have gone by then, and a read would have had a new way to fail.
- **HashKV hashes plain values**, so it is the same as before for the same writes, and it checks the dictionaries too.
- **Limits on replies count plain bytes.** Otherwise a page of 1 MiB could unpack to gigabytes in a router.

Only a request's first put is packed, which for Kubernetes is its only one. Values of older builds stay plain until they are next written.
Loads were left plain at first. But a split of a packed shard could then need ten times the memory that `status` showed, so they are packed too.

## Against 640632b

Three alternating runs on a quiet 32-core machine, with [gathered commits](fewer-commits.md) and the other changes of the same days. The rig ran `events-and-leases` at 150,000 events/s for 12 s, with seeds 1 to 3.
The other rows are one shard of the drill's objects and one client.

| | 640632b | Now | Target |
|---|--:|--:|---|
| Store cores on the rig | 6.7 to 6.9 | 4.7 to 5.3 | Half: missed |
| of which events | 4.6 to 4.7 | 3.0 to 3.5 | |
| Events routers' cores | 2.9 to 3.0 | 3.9 to 4.3 | |
| Lease p99 on the rig, ms | 6.7 to 11.5 | 6.6 to 8.0 | |
| Lease replicas' cores, with no flood | 2.54 to 2.56 | 1.40 to 1.54 | Half: missed |
| Their p99, ms | 2.5 to 3.5 | 3.0 to 3.3 | No worse: missed in the median |
| A replica's resident bytes for each of 600,000 events | 1,254 to 1,257 | 750 to 754 | Half |
| For each of 100,000 pods | 9,749 to 9,766 | 3,865 to 3,947 | Half: met |
| A lone get of an event, µs | 563 to 707 | 514 to 569 | |
| A lone put | 1,122 to 1,432 | 1,198 to 1,366 | |
| A failed swap of a pod | 1,464 to 1,660 | 1,344 to 1,549 | |
| A keep-alive | 1,130 to 1,496 | 1,150 to 1,248 | |
| 32 callers' 300 puts each, ms | 658 to 813 | 731 to 803 | |
| The events listed in pages of 500, ms | 2,532 to 3,041 | 3,117 to 3,422 | |
| The pods likewise | 1,866 to 2,014 | 2,034 to 2,140 | |
| A follower's restart, with the events, ms | 1,700 to 1,975 | 1,614 to 1,704 | |
| Its rebuild | 1,689 to 1,992 | 1,524 to 1,674 | |
| The p99 of the flood's first second, ms | 57 to 71 | 106 to 121 | |

Resident sizes include buffers and room for garbage, which by subtraction are 320 to 380 bytes for each of so few events. The budget counts 431 bytes for an event on the rig, against 879.

The links carry what they did, about 305 bytes for an event: blocks with a Huffman stage had packed as well. So one leader's roofline at 1 Gbit/s, which is two copies, stays at 195,000 events/s.

Lists of events were a sixth slower, since the client waited for each page to be unpacked. A large page is now shared among four cores.
Three more alternating runs, of 250,000 events, then gave these medians: pages of 500 took 1,370 ms against 1,283, and pages of 10,000 took 681 against 680. A lone put took 1,350 µs against 1,247,
a failed swap 1,327 against 1,364, and 32 callers' puts 811 ms against 718. On busy cores, pages of 500 still took a fifth longer (1,082 to 1,343 ms against 870 to 1,116, for 150,000 events).

| Flat out, on the same machine | A second | |
|---|--:|---|
| The rig, one Raft group, stored and delivered (two seeds, 8 s) | 177,000 and 193,000 | The leader sent 116 to 117 MB/s of the link's 119 |
| The rig, three stripes (three seeds, 8 s) | 189,000 to 230,000 | No link was over 83 MB/s, and no store over three of its four cores. The limit was not found |
| Creates that expire, for a minute, one group (one run) | 238,000 | Random values, so nothing is packed. 640632b was not run beside it; its published figure is 266,000 |
| The same with four stripes (one run) | 404,000 | The lease p99 was 35 ms |

So neither 300,000 on the rig nor 600,000 creates was reached. The index's three visits for each event, and keys stored whole, were left as they were.

**The flood's first second is still slow**, and the quick lesson did not cure it. On the half-size rig, on busy cores, its p99 was 94 and 200 ms with links of 500 and 5,000 Mbit/s, and 81 ms on the fast links with
learning patched out (one run each). So it is neither the bytes nor the learning alone. The credit's first rounds and the disk's first pace were not ruled out.
That build also stored only 57,000 to 66,000 of 75,000 events/s on the slow links: a flood that is never packed, such as one of Txns with many puts, has lost the links' Huffman stage.

## Dictionaries kept deleted Secrets

The manual said that a dictionary holds only text that several values share. But the learner also takes up to 256 bytes between two shared stretches, which is just where a Secret has its
password, and a quiet shard never drops its open dictionaries. So a deleted Secret stayed in memory, snapshots and every later backup. `TestNoDictionaryLearnsASecret` showed it.
Leaving the gaps out would cost every shard's packing, and would still keep a password that is copied into many namespaces. So Secrets are not sampled. Their packing was not measured.

# Waiting less for memory

**Problem.** An event replica used a core at 150,000 events/s and held 752 bytes for each event. A shard with expiring events was bound by its apply loop,
and a restart by one core.

All figures are from a 32-core virtual machine (AMD Zen 5) that was shared with other builds and tests, at a load of 25 to 380. Times on it vary by half.
So each pair of builds ran at the same moment or in turn, and only ratios mean much. "Before" is the same tree without these commits.

## Where the time went

A follower on the half-size rig, at 75,000 events/s, from `perf` with the kernel. Times are for one event.

| Stage | Before | Floor | The floor is |
|---|--:|--:|---|
| Decode and parse | 0.7 µs | 0.2 | S2 on 170 bytes, and one pass over them |
| Find the key | 1.1 | 0.3 | Twenty cache lines, fetched together |
| Run the Txn, and store the version | 1.6 | 0.3 | One copy, and one insertion |
| Fault in fresh memory | 1.6 | 0.05, and 1.2 here | See below |
| Write and sync the log | 1.2 | 0.2 | |
| Go's monitor thread | 0.6 | near 0 | It follows system calls, not events |

A probe read 32 random places at a time:

| ns for each place, in 256 MB | 1 line | 4 lines | 12 lines | First touch |
|---|--:|--:|--:|--:|
| Loads, small pages | 23 | 57 | 176 | 3.5 ns a byte |
| Loads, huge pages | 26 | 67 | 216 | 3.6 |
| Prefetched, small pages | 19 | 30 | 98 | |

- **Huge pages and larger steps do nothing for faults here.** The host takes free memory back, and finds it again a small page at a time. The cost follows the bytes kept, and nothing else.
- **The prefetch instruction is twice as good as a load**, the reverse of [what an older processor showed](one-shard-flat-out.md#apply). It also overlaps the work that follows. The older machine was not measured again.

## Apply

A recorded log was replayed into one store, in entries of 500 creates of about 256 bytes, and the applying thread's CPU was timed. *Flood* is 1.8M keys of 2,000 pods, with the cache emptied between entries.
*Expiring* is 1.2M live keys in 5,000 namespaces, where each create also pays for an expiry and a compaction. Cells are ratios to the code before, over one to three runs.

| Change, with those above it | Flood | Expiring |
|---|--:|--:|
| Prefetch, as soon as one key's step shows what its next will read (dfd5395) | 0.78 to 0.82 | 0.76 to 0.93 |
| An entry keeps its cell, and a leaf splits where keys arrive | 0.64 | 0.75 to 0.93 |
| No checks for nil in what is fetched | 0.67 to 0.79 | 0.80 to 0.81 |
| Huge pages from a class's third slab, not its ninth | 0.59 to 0.64 | 0.68 to 0.80 |
| No check for nil before an entry is read (90c0d96) | 0.69 to 0.82 | 0.67 to 0.70 |
| With 44102a5, on cores of their own | 1.25 µs, from 1.80 | 1.85 µs, from 3.13 |
| Huge pages for the Go heap too | No gain | None in one run, and a fifth in another. Never committed: a fault there could stall any goroutine for 7 ms |

- **Go's check for nil is a read.** `&leaf.entries[i]` first loads the leaf's first line, and waits for it. So cells gained nothing for expiry at first: we had saved seven lines, and stalled on an eighth. `perf annotate` showed it.
- **Halving the lines of a leaf hardly changed the time to fetch it.** A place costs more than a line, probably for its address's translation, which is nested in a virtual machine.
- **A leaf splits at the new key** only after 21 insertions in a row. After two, keys that come in rising pairs, each pair before the last, would get a leaf for each pair.
- **A real replica is colder than the replay.** Its entry has waited milliseconds for its commit, so the first byte of each packed value cost 0.2 µs. And an update waited twice to fill its gap in the lease's list. The replay showed neither (44102a5).

| Not built | Why |
|---|---|
| Seek on other cores, between steps | Seeking is 37% of a replay. The writer must still fetch the leaf, and a wake-up costs 20 µs or more. By arithmetic a fifth, for more CPU in all. Stripes do better |
| A trie in the nodes, for separators whose heads tie | It saves nine lines, and costs as much in instructions |
| A table of our own for tenants' bytes | 6% with 5,000 namespaces, but it would stall to grow, which Go's map does not |
| Keys without their shared prefix; a header without a predecessor | About 35 and 16 bytes of 490. The first makes every reader assemble the key, which also unpacks the value |

## Memory

Of 752 bytes for each of 600,000 events, about 300 were the Go heap: 55 MB live, mostly the log's cache, and 128 MiB of room for garbage.

We first gave large replicas 32 MiB, since log entries cost a collection nothing. On the rig that cost 1% of their CPU. But flat out it cost 7%, where the index's nodes and the
decoder's requests are many pointers. The room is now six times what a collection scans, between 32 and 128 MiB.

Slabs kept ready were a sixteenth of an arena. They now follow how often it has had to wait. An arena with none on order takes small pages, since a slow one, such as the
lease shard's list of changes, would otherwise wait 7 ms for every slab.

## Loading a snapshot

`BenchmarkRestore` on 16 cores of their own, one run of two loads each:

| µs a key | 2M × 256 B | 1.2M × 1,500 B |
|---|--:|--:|
| Before | 0.85 | 1.67 |
| Append to the index. Build the log, and the leases' and tenants' accounts, on two more goroutines | 0.44 | 1.06 |
| And read the next block on a fourth | 0.36 | 0.95 |

That is 1.3 and 1.7 GB of fresh memory a second. This machine has faulted in [3 to 4.5 GB/s](state-layout.md#page-faults-took-turns) with nothing else to do.

## End to end

| | Before | After | |
|---|--:|--:|---|
| Resident bytes for each of 600,000 events | 730 to 796 | 590 to 621 | Three replicas; two runs before, and four after. Half of 640632b's is 627 |
| For each of 2.5 to 3 million | 518 to 536 | 488 to 502 | Two runs each |
| CPU seconds of the three event replicas, half-size rig | 23.2, 29.5 | 22.1, 27.7 | The second pair ran on a busier machine, and both refused some events |
| Of that, the apply loop, in the second pair | 11.0 | 8.3 | |
| A follower's restart from its log alone, µs an event | 2.4, 2.9 | 2.2, 2.1 | About 3M events. One more run, under `perf`, took 2.5 |
| Expiring creates a second, one group, 13 cores, 30 s, logs in memory | 276,000 | 330,000 | One run. In the second half, 224,000 and 283,000 |
| The same on the disk | 214,000 | 259,000 | One run, at 46 and 38 µs of CPU a write |
| With four stripes | 201,000 | 215,000 | One run, at 51 and 49 µs: nearly all 13 cores. 600,000 on 24 allows 40 |

So apply is about a third cheaper in the replay and a quarter on the rig, but it was only a third of a replica. The rest is the kernel: faults, sockets, the log and wake-ups.
Runs on the shared disk measured its other users: two pairs with the fixed 32 MiB gave 159,000 and 169,000 a second, against 201,000 and 169,000 before. That is how the collector's cost was found.

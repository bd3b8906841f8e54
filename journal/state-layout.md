# Keeping a shard's keys out of the collector's sight

**Problem.** Apply is the one thread that cannot be scaled out, so its time for a write bounds a shard. The same
structure must hold 8 GB of pods at no more than 1.4 times their size, give memory back, count a range exactly at a
past revision, and be listed and saved while it is written to. A probe had shown 10 µs for an update of a B-tree that
is cloned for readers, and 0.76 s for one collection of a heap of 2M keys.

Figures are from `BenchmarkApply` and `BenchmarkScale` on a shared 32-core virtual machine with a load of 10 to 90,
unless they say otherwise. Those for size are in `docs/memory.md`.

## What was chosen

| Question | Choice | Instead of, and why not |
|---|---|---|
| Where versions live | Size classes in 2 MiB mappings, with the emptiest slab evacuated once an eighth of a class is free | A log of segments with a cleaner: it moves live data all the time under random updates, and each move is an index lookup. Slabs move nothing in a steady state |
| Index | One counted B+tree, with no hash table | Events are creates, which need their place in the order anyway. A table would be a second structure to grow and shrink |
| Keys in leaves | None. A leaf stores where each key departs from the one before, which picks one candidate to compare: 12 bytes a key | Eight-byte key heads. Kubernetes' keys share long prefixes, so heads tie, and each tie is a cache miss |
| Readers | A shared lock for 512 KiB of work, and a pin on history in between | Copy-on-write, for the 10 µs above. Failing with "compacted" when overtaken was allowed, but a plain Get should never see that error, and the pin was as little code |
| Count at a past revision | Subtree totals where nothing has changed since; elsewhere counted once and remembered in the node | A history of totals in each node: exact in log time, but paid for by every create and rebuilt at every split |
| History of a narrow range | Read 512 log entries; if few match, walk the range's keys instead | A log for each prefix, which needs to know the prefixes |
| An old version of a hot key | A skip distance in each version, to its last one in an earlier span of 2,048 | Walking the chain, which can be millions long, under the lock |

Only the choices were built; the other column is reasoning, except where it has a figure.

## Making apply faster

The first version (272808c) took 6.2 µs for a compare-and-swap of 700 B among 2M keys, 6.7 µs for a create, and
9.6 µs for a create that also pays for one key's expiry and compaction. The guess had been 1.5 µs. A small probe of
the machine explained it:

| | Time |
|---|---|
| A read from 1 GiB that depends on the last | 235 to 297 ns |
| The same reads when independent | 16 to 18 ns |
| First touch of a huge page | 6 to 7 ms, not the usual 0.1. The likely cause is that the host takes free memory back |

| Change | Update, create, create with expiry | p99 of an entry of 200 |
|---|---|---|
| None | 6.2, 6.7, 9.6 µs | 9.3 ms |
| Find 16 keys together, a level at a time; make slabs resident on other goroutines (8b07895) | 3.2, 3.3, 4.9 µs | 1.4 ms |
| Also fetch tied separators and children ahead, and compare heads without branches | 3.4, 3.6, 5.0 µs, beside 3.4, 3.6, 4.7 µs for the row above at the same time | No gain, so it was never committed |

What is left is spread thin: the search 1.2 µs, parsing 0.4, the write itself 0.4, decompression 0.15. Parsing and
decompression need no state, and could move to another goroutine if a shard is ever bound by apply.

## Mistakes

- **A nil that the compiler knew could not be.** The zero reference gave `unsafe.Add(nil, 0)`, and the compiler
  deleted the checks for nil that followed. It was landed before its tests, and crashed a snapshot in the tests of another package first.
- **Counts that were never remembered.** A reader's step was about as long as one node, so nearly every node was cut
  in two and not remembered. Later pages cost 62 ms at 4M keys instead of 2. The test that counted the work had no
  pauses; it has now. Steps end only between nodes (3095a38).
- **A resident size of 0.96 times the data.** The benchmark's own buffers had been collected before the last reading.
- **Small values miss 1.4.** With 256 B the 64-byte header and the index leave no room for free slots: 1.43 after
  rewrites, 1.7 after scattered deletes. Packing the header would save 4 bytes on average, and was not done.

## Small values within 1.4 after all

Counting each part, for 312 bytes of key and value after nine in ten of 4M keys were deleted, showed that the header was not the largest loss.

| Bytes for each key left | Slots | Free slots and reserve | Leaves | Go heap and runtime | Ratio |
|---|---|---|---|---|---|
| Before | 384 | 72 | 26 | 64 | 1.75 |
| Give up spare slots that went unused for 30 s (f305aac) | 384 | 0 | 26 | 66 | 1.52 |
| Repack an index that has halved (72168ef) | 384 | 0 | 18 | 44 | 1.43 |
| A 48-byte header (ec939e4) | 368 | 0 | 18 | 47 | 1.39 |

- Tidying at once to one free slot in 32 was not built: emptying a slab that is 97% full takes 32 moves for each slot regained, and every
  compaction frees slots that are about to be used again. Waiting costs nothing in a steady state.
- The Go heap hardly shrank because a tenth of the index's nodes survived in most of its spans. Copying the survivors frees them.
- The header keeps the creation revision as a 40-bit distance. 32 bits would have run out in eight days of lease renewals.
- `RetiredBytes` still counts 64 bytes a header. It decides where periods end, and so what a compaction by age does: replicas of two builds would have diverged.

## Page faults took turns

A replay spent 80% of its CPU in the goroutines that make slabs resident, yet never had more than two cores in them. Each slab was a
mapping of its own that the kernel merged with its neighbour, which waits for any fault in that neighbour. A probe, on a machine whose host takes free memory back:

| 800 MB of huge pages, 8 threads | MB/s |
|---|---|
| A mapping for each | 734, 750 |
| One mapping, touched | 2,861, 3,716 |
| One mapping, `MADV_POPULATE_WRITE` | 3,001; 4,527 with 16 threads |

The system call was chosen, since a goroutine in a fault holds its thread's turn and the collector spins on it. Addresses are now
mapped a quarter ahead and never unmapped (de19977). A reserve of 48 slabs instead of 16 gained nothing.

## What the comparison with etcd showed

`conformance/differential` found no fault of ours in 24 seeds of 3,000 requests, and caught each of three that were
put in on purpose within 120 revisions. etcd's source had been read first, and these are copied from it: a sort
target without an order applies the limit before the sort; `keys_only` drops the lease unless the sort is by value;
the check for duplicate keys misses an unbounded delete, so a key can change twice in one revision.

It found three things in etcd 3.7.4, which the test steps around and we do not copy:

- After `del a --from-key` and `put k` in one Txn, a compaction at that revision loses the put, and the next read of
  `k` stops the server. This was confirmed with etcdctl and the stock binary.
- RangeStream with a sort target but no order returns some keys twice.
- HashKV at the revision of a compaction reports the compaction before it.

# A spoilt index, session or dictionary decided answers

**Narrowed.** **Found by** a review of what [the earlier checksums](what-is-spoilt-in-memory-decides-an-answer.md) had left.

**How it showed.** With one flipped bit in a leaf of the index, a store went on serving gets, puts, lists and counts. With one in a session, it went on judging which commands had run. It saved spoilt sessions and dictionaries in its snapshots,
where such a dictionary has another ID, so its values would not load again.

**Cause.** None of the three had a checksum.

**Fix.** The replica now ends, and loads its data again, when one of these checks fails.

| What | Has | Is checked |
|---|---|---|
| A leaf's count, cells and forks | A checksum, in the first key's fork, which was unused | At each search, walk and change |
| A leaf's entry | A parity bit | Whenever it is taken from the leaf |
| A session's outcome | A checksum | When a search or the floor ends beside it, and for a snapshot |
| A session's floor | A second copy | At each command, and for a snapshot |
| A dictionary's text and code | A checksum | Whenever it is saved or sent, and one dictionary a second |

**Rejected.** One checksum over a leaf's entries too would have each update read eight more cache lines. A check of a dictionary for each value would read up to 512 KiB, and a packed value has no checksum of its plain form.

**What is left.** A spoilt dictionary unpacks wrong values until its turn comes. The index's inner nodes, the chains, the queue of deadlines and a stripe's copies of leases have no checksum, and two flips in one entry cancel out.
[No checksum can close the bug](a-differing-replica-serves.md).

**Tests.** All 34 cases of `TestALeafThatIsSpoiltInMemoryDecidesNoAnswer`, `TestASessionThatIsSpoiltInMemoryDecidesNoAnswer` and `TestADictionaryThatIsSpoiltInMemoryNeverLeavesTheStore` failed without it.
They flip the bit inside the process. No test shows that a running replica's turns find a spoilt dictionary, only that `Verify` does.

**Cost.** 8 bytes for each outcome, and none in the index. `BenchmarkApply` with 200,000 keys, in three alternate runs on a very busy machine: an update took 5.0, 9.0 and 5.2 µs before and 6.9, 5.3 and 4.7 after,
and a create 5.0, 7.0 and 5.3 before and 4.7, 5.5 and 4.8 after. The noise hides the cost. Reads and restores were not measured.

# A log in which every sector stands alone

**Problem.** After a crash the end of a log may be incomplete. If the write was never synced it must be dropped,
or no cluster restarts after a power cut. If it was synced and has been damaged, dropping it loses an acknowledged
write in silence. The two must be told apart after a reboot too, when the witness is gone.

| Option | Verdict |
|---|---|
| A checksum for each record; a bad last record is a tear | Takes a flipped bit in the last synced write for a tear |
| The same, but a tear must contain a blank sector | Wrong when the data itself has 512 zeros, which a value may |
| A commit mark, synced after the data | Exact, and doubles the latency of every write |
| **A checksum and the write's number in each 512-byte sector** | Chosen. A power cut leaves a sector complete or blank, so anything else is damage. Costs 3% and padding |

These were weighed on paper; only the last was built. What it cannot see is the blanking or removal of whole sectors at
the very end. That is exactly an older copy of the directory, which the witness and proof by peers already cover.

**No separate manifest file.** Every write repeats the hard state, the snapshot's name and the first segment, about 40
bytes. So installing a snapshot and dropping the log is one atomic write, and a missing snapshot or old segment
is noticed. The last write of a segment is made only once the next file exists, and says so, which is how a
missing *newest* segment is noticed. A change to the commit index alone is not written at all: then every write is
synced before the next, and a later write proves an earlier one.

**The witness names a write, not a count.** With a count, an old copy that is put back and runs on reaches the same
number in another history. Each opening draws a random number that its writes carry. The witness also follows replicas
that are not proven. It is stored with one `pwrite` to `/dev/shm`, not through a mapping, since a kill can split stores.

**Keeping syncs out of the file system's journal.** A 4 KiB write and `fdatasync`, about 1.5 s for each cell, on a shared
virtual machine. Its root file system has no journal, so we made one that has on a loop device.

| p50 / p99 in ms | No journal | Journal | Journal, beside a 100 MB/s log |
|---|---|---|---|
| Append | 0.35 / 0.60 | 1.50 / 4.7 | 1.79 / 2.5 |
| Into `fallocate`d space | 0.27 / 0.53 | 1.56 / 6.7 | 1.70 / 2.7 |
| Append with `O_DIRECT` | 0.26 / 0.97 | 1.56 / 1.9 | 1.53 / 3.1 |
| **Over written zeros** | 0.17 / 0.39 | 0.45 / 0.77 | 0.58 / 1.2 |
| Over written zeros, `O_DIRECT` | 0.16 / 0.28 | 0.51 / 0.81 | 0.67 / 1.2 |

`fallocate` buys nothing, since the first write to each block still changes its extent. Neither does direct I/O. So a small
write that lengthens the file lays down up to 256 KiB of zeros after itself, fewer in a small file. Writes over 16 KiB
don't, since that would double a flood's bytes. Recycling segments would give the same steady state without the zeros. We did
not build it: it helps only after the first truncation, and keeps spare files on idle replicas.

**Snapshots** are 256 KiB s2 blocks with chained checksums, coded on the caller's goroutine so that the simulation controls
everything. With 256 MiB of text that compresses to 39%, saving ran at 533 MB/s, and opening (which verifies the file) plus
reading at 1,550 MB/s from the page cache (`BenchmarkSnapshot`, one run). Appending 1 MiB entries ran at 640 MB/s.

**Mistakes.**
- The first version looked up the witnessed write among the segments that it had loaded. A kill just after installing a snapshot
  left that write in a segment that was no longer needed, and a current log was declared lost. The test that crashes at every
  disk operation found it at once. Each write now carries its predecessor's random number too.
- We assumed that the owner learns of a failed log at its next append. See `simulation.md`.

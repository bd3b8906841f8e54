# What was spoilt in memory decided answers

**Found by** a review of what [the checksums of versions](a-value-spoilt-in-memory-is-served.md) had left.

**How it showed.** A store with one flipped bit went on answering, as long as it did not copy the spoilt version out. So it compared a spoilt value or revision in a Txn, and sorted by one.
A get passed over a version whose key or revision was spoilt, and so did a watch. A put gave spoilt revisions a new, sound checksum. A lease named or deleted a spoilt key, and its own deadline had no checksum at all.

**Cause.** The check stood where a version is copied. Leaving a version out is an answer too.

**Fix.** The check now also stands wherever a version is found: in a leaf's search, a walk down a chain, a read of the log or of a lease's keys, and a write over it. A value is checked when it is compared.
The key's checksum now covers the place in history of an imported version too. A TTL lease has a checksum, which each look at it checks.

**Tried, and dropped.** A checksum in each slot of the index of leases would cover a stripe's copies too. It took those from 48 to 70 bytes each, and they hold no deadline.

**What was left.** The index, dictionaries and sessions [got checksums later](a-spoilt-index-or-session-decides-an-answer.md). [No checksum can close the bug](a-differing-replica-serves.md).

**Test.** All ten cases of `TestWhatIsSpoiltInMemoryDecidesNoAnswer` failed without it. They flip the bit inside the process: nobody has shown this on the real programs.

**Cost.** 16 bytes for each TTL lease outside stripes. `BenchmarkApply`, in three alternate runs on a very busy machine: an update took 2.6, 3.4 and 3.3 µs before and 2.8, 3.8 and 3.9 after,
and a create 2.5, 3.3 and 2.9 before and 2.5, 3.7 and 3.4 after. Reads were not measured.

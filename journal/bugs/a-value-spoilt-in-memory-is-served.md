# A value that was spoilt in memory was served, and saved

**Found by** a review of the known issues, which called the argument for leaving it unsound. It is one part of [a replica that differs](a-differing-replica-serves.md).

**How it showed.** With one bit of a stored value flipped, a range, a watch, a `prev_kv`, a put that keeps the value and a snapshot all passed it on. The digests cannot see that, since they sum a value as it is written.

**Fix.** Each version has a checksum of its value, and one of its key, revisions and lease. Whatever copies it out checks those, and a mismatch ends the process. Its supervisor starts it again, from files that have checksums of their own.
An error to the one client would have left the replica to be mended by other code, which a restart already is.

One checksum would have been simpler. But a list of keys would then have hashed every value, under a lock whose steps count only what is copied.

**What was left.** A Txn's comparison did not check, for the same reason. [That and more was fixed later](what-is-spoilt-in-memory-decides-an-answer.md).

**Test.** All five cases of `TestAValueThatIsSpoiltInMemoryNeverLeavesTheStore` failed without it.

**Cost.** 8 bytes for each version, and a hash at each write and read. `BenchmarkApply/create` took 2.4 to 3.6 µs before and 3.0 to 3.6 after, in three alternate runs on a very busy machine.

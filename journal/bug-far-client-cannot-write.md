# A client 600 ms away cannot write to a shard that is read (open)

**Found by** an independent test of [settled writes](bug-late-write-after-read.md), whose fix had caused it.

**How it shows.** Beside two gets a second, 26 of 26 puts failed. At 450 ms none did. The client saw its own deadline pass, and so did not learn that nothing was written.

**Cause.** Reads are not held for a client whose pings take over 0.5 s. The refusal left 50 ms before the deadline as the router saw it, which is a round trip too late.

**Fixed:** the refusal leaves that much sooner. 13 of 13 puts then ended with `too many requests`.

**Open:** they still fail. Holding reads for such a client now and then would let it write, but would let one client stall all readers of a shard for about a second each time. It was not built.

**Test.** `TestAFarClientWhoseWriteReadsOvertakeHearsOfItInTime` checks the refusal, and marks the rest as a known bug.

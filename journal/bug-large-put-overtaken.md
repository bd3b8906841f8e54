# Reads overtook a large put on a thin link until it timed out (partly open)

**Found by** an independent test of [settled writes](bug-late-write-after-read.md), whose fix had caused it.

**How it showed.** With 8 Mbit/s from router to leader and 20 gets a second elsewhere, 3 of 3 puts of 1.4 MB timed out.

**Cause.** A router's answer to a recall comes behind its write. The leader stopped waiting before either had arrived, and the whole write was sent again, to the same end.

**Fix.** After it has turned a write away as overtaken, the leader adds to its wait for that router the time that those bytes take at 4 Mbit/s, until they have come.
`TestReadsWaitOnceForALargeWriteThatTheyOvertook` failed before.

**Cost.** Such a put crosses the link twice (3 s), and reads wait for the second crossing (1.5 s).

**Still open.**
- 3 of 12 such puts still timed out. In the one that was traced, the router twice began again under a new term or connection while the write was on the link. Why was not found, and no test shows it.
- A critical shard [limits the wait](bug-sick-router-stalls-reads.md), so there the put still starves: `TestALargeWriteCrossesAThinLinkToACriticalShardThatIsRead`, marked as a known bug.

The leader could keep the bytes and take only a new stamp, which would hold no read. That needs a new frame, and was not built.

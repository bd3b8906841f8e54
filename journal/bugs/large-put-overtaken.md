# Reads overtook a large put on a thin link until it timed out

**Found by** an independent test of [settled writes](late-write-after-read.md), whose fix had caused it.

**How it showed.** With 8 Mbit/s from router to leader and 20 gets a second elsewhere, 3 of 3 puts of 1.4 MB timed out.

**Cause.** A router's answer to a recall comes behind its write. The leader stopped waiting before either had arrived, and the whole write was sent again, to the same end.

**Fix.** After it has turned a write away as overtaken, the leader adds to its wait for that router the time that those bytes take at 4 Mbit/s, until they have come.
`TestReadsWaitOnceForALargeWriteThatTheyOvertook` failed before.

**Cost.** Such a put crosses the link twice (3 s), and reads wait for the second crossing (1.5 s).

**Two more causes** were left after that, and 3 of 12 such puts still timed out.
- A critical shard limited the wait. It no longer does in [a router's turn](sick-router-stalls-reads.md): `TestALargeWriteCrossesAThinLinkToACriticalShardThatIsRead`.
- An idle leader ticks every 200 ms, so its beacons come every 400 ms, and the router's roll call waited behind the write. The router took that for a cut, the leader moved, and the write began again.
  A beacon is now due after 100 ms while a frame is arriving: `TestBeaconsComeSoonerWhileALargeFrameArrives`.

| Four puts of 1.4 MB at 8 Mbit/s to the lease shard, beside 50 gets a second | Stored | New terms |
|---|---|---|
| Before | 0 | 8 |
| With turns | 1, after 6.8 s | 9 |
| With the beacons too | 4, after 2.8 s each. Gets waited up to 1.4 s | 0 |

Each is one run, and the machine was less busy in the last. The leader could keep the bytes and take only a new stamp, which would hold no read. That needs a new frame, and was not built.

# After two slow writes, a put that timed out behind a paused router was applied

**Found by** an independent test of the core.

**How it showed.** A router was paused twice for 2.5 s, each time with a write in flight. During a third pause a put timed out, and a read 1.5 s later lacked it. The router woke and applied it.

**Cause.** A write lives for two round trips to the leader, counted from when its client was last heard. The two pauses made the round trip seem 2.5 s, so a client that had been silent for seconds was not asked again.

**Fix.** A read now bars such a write whatever the timing: see [late-write-after-read.md](late-write-after-read.md). Apart from that, no write is sent for a client that was last heard 0.5 s ago, however long the round trips are.

**Test.** `TestSlowRoundTripsDoNotExcuseASilentClient` in `internal/wire/session`.

**Cost.** None measured.

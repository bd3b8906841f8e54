# Writes during a gap fill a tight disk (open)

**Found by** an independent tester, who was trying to break [an earlier fix](a-gap-fills-the-disk.md).

**How it showed.** A follower with 120 MiB free of 1,500 leapt, while a client wrote 3 MB/s. It ran out of room, and no write succeeded for 60 s with two of three replicas up. It stayed out after a restart.

**Causes,** from logs and reading.

- The entries after the gap lie in every segment. `Rewrite` moves them in one write, and refuses once they exceed a segment, half the log or half the free space.
- In another run, of 30 s, the follower dropped out repeatedly with no such refusal, and saved only one snapshot. So that is not the only cause.

**Fixes to try.** None has been tried. Fill a gap in segments of its own, or move the entries in pieces. Count them as not freeable when admitting writes.
Let a replica with no room give up its log once its peers hold everything.

**Test.** `TestALogWithMuchAfterItsGapIsFreed` marks the first cause.

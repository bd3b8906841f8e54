# A leader that stood again crashed on a log that was cut

**Found by** the simulation: `TestRestriping`, seed 485.

**How it showed.** The Raft library panicked with "error scanning unapplied entries: requested index is unavailable due to compaction". The replica's process would have ended, and restarted with no loss.

**Cause.** Before each campaign the library reads all committed entries that it does not know to be applied. A leader applies entries ahead of its own disk, and the library learns of that only from a second,
empty job for the state. We allowed a snapshot, and so the cutting of the log, as soon as that job was *queued*. With the state stalled, the job waited, the log was cut, and a rejoining peer made the leader stand again.

**Fix.** A snapshot waits until the library itself counts its entries as applied.

By reading, a snapshot that fills a gap had the same window. It cannot wait so, since one of the library's jobs may reach past it and must wait for it. That replica instead does not stand until the library has caught up. No run has shown this case.

**Test.** `TestALeaderCanStandAgainWheneverItsLogMayBeCut`.

**Cost.** A snapshot may wait for one more job of the state.

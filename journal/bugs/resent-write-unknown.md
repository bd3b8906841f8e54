# A write that was sent again timed out if its history had gone

**Found by** the author of sessions, who wrote it down as a limit in [session-outcomes.md](../session-outcomes.md).

**How it showed.** From reading. A write ran, its answer was lost, and its router sent it again, which it does for up to 7 s. If a compaction had passed the write 3 s before that,
the client got `request timed out` and not a pause. It took a reply that is rebuilt from history, such as that of a delete or a failed comparison.

**Cause.** History was kept for 3 s after its compaction, whatever sessions still needed.

**Fix.** An outcome records whether its reply needs history. A compaction's grace goes on, to 7 s at most, while a session that was used in the last 7 s has such an outcome above its floor.
That is a new rule in the state, so it holds only for sessions with even IDs. Every router so far has drawn odd ones, and so old logs replay as they ran.

| Option | Verdict |
|---|---|
| A grace of 7 s for all | Old logs would replay differently, and a flood's history would take more than twice the spare memory |
| Each replica keeps the replies | Followers build none, and one that is restored from a snapshot would have none |

**Test.** `TestHistoryOutlastsItsCompactionWhileAWriteMayBeSentAgain` in `internal/replica/state`. `TestReplicasAgree` now runs half its seeds under the new rule.

**Cost.** A router that dies or falls idle just after such a write can keep history for 4 s longer, if a compaction follows within 4 s.
Only a flood is compacted that soon, and part of it may then be refused. That was not measured.

# A change of leader ended a late watch

**Found by** an independent tester.

**How it showed.** A bulk shard kept a flood's history for a watcher that was 30 s late. The watcher paused for 6 s, leadership was moved, and it was told "compacted". Disk and budget were ample.

**Cause.** Routers tell only the leader that a watcher is late, and only just after it has read. The next leader had not heard, and its first compaction ended the unsaved history on every replica.

**Fix.** The leader passes the word on to its peers, at most every 5 s, and they keep it that much longer.

| Option | Why not |
|---|---|
| A follower infers it from the compactions that it applies | None is due until the history is 24 s long, so a watcher that is less late leaves no trace |
| Every new leader assumes a late watcher for 30 s | Each failover in a flood would take fresh memory, which slows it, and save larger snapshots |

**Test.** `TestEveryReplicaThatMayLeadHearsOfALateWatcher` failed without the fix.

**Cost.** One request to each peer every 5 s while a watcher is late. A peer of an older build does not take it.

# A replica on a full disk stayed out, though its leader's snapshot would fit

**Found by** the work on [an earlier bug](writes-during-a-gap-fill-the-disk.md), which left it.

**How it showed.** A replica stopped with 10 MiB of keys, which then shrank to half a megabyte. It returned with 5 MiB free, and stayed out of service.

**Cause.** It could neither log the entries that shrink its keys, nor save them as they were. It waited for the leader to drop those entries, and so send a snapshot.
But a leader keeps what a member has missed for as long as that is less to send, which on a quiet shard is for ever.

**Fix.** If the leader's state would fit and free much, the replica tells the leader that it declines the log. The leader saves a snapshot and drops the log, by the path that a sweep of dictionaries uses. It still keeps what a responsive follower needs.

**Rejected.** Having the leader send a snapshot in place of entries that it holds needs a way around the Raft library's account of that follower.

**Test.** `TestAnIdleLeaderGivesItsSnapshotToAReplicaOnAFullDisk`. Its first form passed without the fix: its snapshot had 984 bytes, which the missed log soon outgrew.

**Cost.** One more snapshot on the leader. Another member that is away at that time gets a snapshot too. The return takes about half a minute, since each step is looked at every 10 s.

**A gap in that fix,** found by an independent tester. The leader heeded only the first request from one place in the log, and a full replica's log cannot grow. If that snapshot no longer fitted, the replica stayed out however far the keys shrank.
The leader now heeds a repeat if its snapshot is larger than its state. We first asked for twice as large, and another tester kept a replica out with keys that shrank by a third. `TestALeaderSavesAnotherSnapshotForAFullPeerOnceItsStateHasShrunk` failed without that.
It costs a leader whose snapshot is always larger, as with many TTL leases, one snapshot for each request, if it has taken writes since the last.

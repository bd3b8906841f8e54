# Writes run once, and a read settles one that timed out

**Problem.** Two things that etcd leaves to clients. A write in flight at a leader change fails, and nobody
knows whether it ran. And a write that timed out can still be applied *after* a read has shown it absent: etcd
applied hundreds when a paused leader woke and forwarded them.

**Exactly once.** A router opens a session through the log and numbers its writes; the state keeps each outcome
until the router's floor passes it. Session IDs are random rather than a replicated counter, since a counter
restored from a backup would hand out the ID of a router that is still running.

**Settling.** We listed where a write can hide while a later read misses it, and closed each place:

| The write is | What stops it |
|---|---|
| In a deposed leader's socket or queue, and that replica is elected again | Each attempt names a term, and is appended in that term or never |
| In the socket of a leader that was paused but not deposed | Each attempt has a deadline on the leader's clock. The router learns that clock from beacons, as a lower bound, so no clocks need agree |
| In the leader's queue, or in its log but uncommitted | A linearizable read waits for all that the leader has received, not just for the commit index |
| In the socket from a router that has been killed | The end of the stream is *behind* the write, so reading in order finds it too late. The leader polls for the hang-up before it proposes |
| In the router's queue | Deadline and cancellation are checked before each attempt |

What is left is in `docs/guarantees.md`.

**Where the fair queue lives.** The first plan had it in the leader. But then a read would have to wait for, or
track by key, a flood's whole backlog, and a refusal would cost a round trip and the leader's CPU. With the fair
queue in routers, behind a window that the leader grants, the leader's queue is a short FIFO and the read rule
is one line. Its cost: under write load a linearizable read takes about as long as a write.

**Reads wait for all writes, not only those to their keys.** Tracking keys would cost a hash insert and delete
per write on the hottest path, to speed up reads that kube-apiserver mostly serves from its own cache.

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

## The client's own socket

The list above began at the router. With a client cut off from its router, or the router paused, 16,751 writes landed after a read had shown them
absent, up to 53 s late: a gRPC timeout is relative, and we counted it from when we read it.

| Option | Verdict |
|---|---|
| The kernel's receive timestamps | Cover a paused router, but not a cut, where the bytes wait in the client's kernel |
| Ping before every write | A round trip on every write |
| Ping every connection all the time | 60,000 idle connections would pay for it |
| **Ping when a write is about to be sent and the last answer is old.** Kept | A busy connection has eight pings a second, and none on a write's path. A quiet one pays one round trip |

Two facts come from one ping. A request behind its acknowledgement was sent after it, which bounds the deadline from below. And a client that had
given up has said so ahead of the acknowledgement, which covers cancellation and the idle connection, whose bound is useless.

What we nearly got wrong, all found by reading before any test:

- **The acknowledgement can be late too.** A router paused with one in its socket would take the client for present on waking. It counts as received at most twice
  the previous ping's time after it was sent.
- **An attempt lived for twice the leader's last round trip.** A paused router reads its old answers on waking, and would have measured a round trip of 53 s.
  It now takes the shorter of two consecutive ones.
- **A write that waits for a ping must not be numbered.** A client that answers no pings would have held the shard's credit, and the session's floor.

The router also said `request timed out` when its wait for a leader ended, while an attempt was still good at that leader. Every such answer now waits for the
write's last attempt to run out, in the one function that makes it.

# A move that was killed in its freeze left no store in service

**Found by** the test that kills moves, when they were [first built](../moving-in-and-out.md). Renewals were refused until somebody ran the command again.

**Cause.** A fence stayed for good, since one that lifts itself could do so beside a target that has opened.

**Fix for an export.** The shard's log decides. The fence lapses after 22 s, and the same step supersedes its run. The cutover is a later entry that confirms the fence, and is refused after a lapse.
So either the fence lifts and the run cannot cut over, or it stays. A split uses the same lapse.

**Fix for an import.** etcd's alarms have no time limit, so something must be alive to lift one, and the supervisors have no way into etcd. Before it fences, the command starts a second process, in a session of its own, and holds a pipe to it.
It writes a byte there before its first step of opening. If the pipe ends without one, no shard can have opened, and that process lifts the alarm.

**What remains.**

- An import whose machine dies, or whose whole control group is killed, leaves etcd fenced. So does one that is paused, until it goes on. `TestAnImportWhoseMachineIsLostInItsFreeze` shows the first.
- A kill after the decision leaves the source fenced, and must: only the operator can move the clients.
- Each shard decides for itself. A kill between two shards' confirmations leaves some fenced for good. The rerun fences the others again, and copies what they took.

**Tests.** `TestAnExportThatIsKilledInItsFreezeLeavesTheClusterInService`, `TestAnImportThatIsKilledInItsFreezeLeavesEtcdInService`, `TestAFenceEitherLapsesOrIsConfirmed`.

**A second reading.** The kill after the decision is a proof, unless a move may be taken back: no survivor can tell whether the operator has heard, and moved a client.
The lost machine is one too, as long as only the command has etcd's credentials. etcd does three things by the clock: it expires leases, compacts, and expires tokens. None of them allows a write that was refused, so only a request can lift a fence.
On etcd 3.7.4, a key with a lease of 2 s was still there 6 s after the alarm went up, so not even a sign of the command's death can appear in etcd.
A stand-by on another machine could send that request, once it had superseded the run in every shard and found none open. That means handing etcd's credentials to the supervisors, and was not built. Repeating the command on any machine does the same.

## What a fix would have to give up

**The import.** etcd lifts a fence only on a request, and with TLS only from a holder of its client key, which can read and write everything. If the one machine with that key dies, nobody can send the request.
So either the key is copied to other machines, or the fence outlasts the machine. A supervisor that took keys and addresses over its admin port, and called them, would be a new way into etcd for the sake of a window of seconds.
Leaving etcd unfenced is no way out: a write just before it stops would be acknowledged and never copied.

**The export.** The command's last step in the cluster and its message to the operator cannot be one act. Suppose that it dies between them. The shards hold the same as if it had died just after the message, when clients may be writing to etcd.
They must stay closed in that case, so they do in both. Printing first only moves the gap: the operator would move clients while a fence could still lapse.

**An independent review.** Only the export's last gap is proved. The import's argument is one of cost: a stand-by that the operator starts on a second machine, with that machine's own credentials, copies no key and opens no port.
Nor is a kill between two shards' confirmations covered, since nobody has been told to move then: one commit in the catalog should decide the cutover, and the controller should reopen the shards of a run that lacks it. Neither is small, and neither is built.

## The two ideas of that review

**A stand-by elsewhere** needs no code. An import without `--cut-over` is kept out while the first holds the catalog, and afterwards supersedes it and lifts its fence.
Tried on one machine, with `until keyspace import ...; do sleep 1; done` beside a cutover: the fence stayed while that ran, and etcd took writes 2 to 3 s after both of its processes were killed.
A machine that falls silent would keep its hold for longer. The manual now has the loop. It is no fix, since the operator must start it: nothing else has etcd's key.

**One commit in the catalog** was not built. Today the first shard's confirmation is the decision. A commit would move that point, but a kill between it and the message leaves the source fenced all the same, by the proof above.
It would spare only a kill within one round of parallel confirmations.

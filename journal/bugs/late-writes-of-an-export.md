# An interrupted export's writes landed after the cutover

**Found by** an independent test of clients. A member of the target paused, the export was repeated through the others, and the member then ran the first run's Txns: up to 640 deleted Secrets came back.

**Cause.** etcd may run a request whose client has left, and the writes had no condition.

**Fix.** Each run rewrites the mark, and every Txn compares the mark's revision. The cutover deletes it. The first claim of an etcd is conditional on its having no key at all,
or a late one would make a live etcd look like an unfinished copy. The shards got the same guard: a run has a number, each write of a move carries it, and the log refuses a lower one.

**Tests.** `TestLateWritesOfAnExportChangeNothing` replays every Txn after the cutover. `TestALaterRunEndsTheStepsOfAnEarlierOne`.

**Revokes.** etcd has no conditional grant or revoke, so a late revoke could still hit a lease whose chosen ID was granted again. Doing without revokes would revive ended leases, since a TTL cannot be shortened.

The first fix noted each revoke in etcd until it was answered. A later run granted none of those IDs, and cut over only once the members had answered or been stopped for 10 s.
That did not see a request that a load balancer or the network still held, and such a request has no bound on its age.

Now a key stands in etcd while a revoke has had no answer, and a later run that finds it refuses that etcd. That is rare: a run revokes only leases that ended or moved while it copied.
And after Ctrl-C or at the freeze's limit it sends no more, waits up to 5 s, or 1 s past that limit, for the answers, and deletes the key.
`TestAnExportRefusesAnEtcdThatMayStillRunARevoke` and `TestAnExportThatIsInterruptedInItsRevokesCanBeRepeated` show both.

**Cost.** Two new operations in the log. Two more Txns in the freeze if leases have ended. A kill or a lost link between those two costs a whole new copy.

**What remains.** [Late grants](a-late-grant-follows-an-export.md).

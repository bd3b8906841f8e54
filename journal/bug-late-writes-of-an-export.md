# An interrupted export's writes landed after the cutover

**Found by** an independent test of clients. A member of the target paused, the export was repeated through the others, and the member then ran the first run's Txns: up to 640 deleted Secrets came back.

**Cause.** etcd may run a request whose client has left, and the writes had no condition.

**Fix.** Each run rewrites the mark, and every Txn compares the mark's revision. The cutover deletes it. The first claim of an etcd is conditional on its having no key at all,
or a late one would make a live etcd look like an unfinished copy. The shards got the same guard: a run has a number, each write of a move carries it, and the log refuses a lower one.

**Tests.** `TestLateWritesOfAnExportChangeNothing` replays every Txn after the cutover. `TestALaterRunEndsTheStepsOfAnEarlierOne`.

**Revokes.** etcd has no conditional grant or revoke, so a late revoke could still hit a lease whose chosen ID was granted again. Waiting for every member in every run was rejected, since no export could then pass a dead member.
Now a run notes each revoke in etcd, by a conditional Txn, until it is answered. A later run that finds the note grants none of those IDs. And it cuts over, after which a client could grant one,
only once the members that got the revoke have answered or been stopped for 10 s, which is the import's rule for a late alarm. Refusing that etcd for good would need no such rule, but any kill in that step would then cost a whole new copy.
`TestAnExportGrantsNoLeaseThatALateRevokeWouldEnd` and `TestAnExportCutsOverOnlyAfterALateRevoke` show both.

**What remains.** A late grant can bring an ended lease back, without keys. The wait does not see a request that a load balancer or the network still holds while its endpoint answers. That can hit only an ID that a client grants after the cutover, and the second test shows it as a known bug.

**Cost.** Two new operations in the log. Two more Txns in the freeze if leases have ended, and 10 s for a cutover after a run that was interrupted in its revokes.

**A second reading.** This is no proof. A revoke has no condition, and a request that the network holds has no bound on its age, so no wait can close the gap while that etcd is used.
Doing without revokes would revive ended leases, since a lease's TTL cannot be shortened. But refusing an etcd whose note lists a revoke would close it, and was rejected only for its cost: an interrupted run could not always be repeated.
The late grant would remain.

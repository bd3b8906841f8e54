# An interrupted export's writes landed after the cutover

**Found by** an independent test of clients. A member of the target paused, the export was repeated through the others, and the member then ran the first run's Txns: up to 640 deleted Secrets came back.

**Cause.** etcd may run a request whose client has left, and the writes had no condition.

**Fix.** Each run rewrites the mark, and every Txn compares the mark's revision. The cutover deletes it. The first claim of an etcd is conditional on its having no key at all,
or a late one would make a live etcd look like an unfinished copy. The shards got the same guard: a run has a number, each write of a move carries it, and the log refuses a lower one.

**Tests.** `TestLateWritesOfAnExportChangeNothing` replays every Txn after the cutover. `TestALaterRunEndsTheStepsOfAnEarlierOne`.

**What remains.** etcd has no conditional grant or revoke. A late grant can bring an ended lease back, without keys. A late revoke can hit a lease whose chosen ID was granted again after the run sent it.
Only an ended or replaced lease is ever revoked, and the request is not retried. Waiting for every member to answer would close this, but no export could then pass a dead member.

**Cost.** Two new operations in the log.

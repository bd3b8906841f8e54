# `reopen` took revisions back by a billion

**Found by** an independent test of clients. Clients had seen etcd's revisions, the shards went on from their own, and resumed watches heard nothing.

**Cause.** `reopen` only lifted the fence.

**Fix.** After a cutover every shard first drops its history and leaps to where a restore would begin now, or 2^36 past etcd's revision at the cutover if that is more. Only then does any shard open.
A fixed leap alone was rejected: a small one is overtaken by an etcd that runs for months, and a large one lands beyond the next restore.

**Test.** `TestReopenGoesPastEtcdsRevisions`, with and without stripes.

**Cost.** Revisions have 19 digits afterwards, as after a restore.

**Beside it.** A watcher that an export left behind was never told. The cutover now leaps by two revisions, which ends every watch with a compaction (`TestAWatcherThatAnExportLeavesBehindIsTold`).
A new watch from the present, with no list before it, is still accepted, and `/health` still passes.

# A watch from a future revision was not told of an export's cutover

**Found by** an independent test of clients. A watch that started 10 revisions ahead heard nothing in the 15 s after the cutover.

**Cause.** The cutover ends watches by a leap of two revisions, which passes none that starts later. The router asked whether the shard had moved out only at a watch's creation.

**Fix.** The feed asks too, whenever it finds that a compaction has passed it. If the shard has moved out, each earlier watch that starts at that revision or later is ended as compacted.
A longer leap would not do: a watch may start anywhere, and the shard must stay below etcd's revisions.

**Test.** `TestAWatcherThatAnExportLeavesBehindIsTold` now has watches from several revisions, whole and striped.

**Cost.** A feed that a compaction has passed waits for one linearizable read.

# One disk that was short of room stopped all puts

**Found by** an independent test of disks.

**How it showed.** Another program left one follower room for its log and not for a snapshot. Every put was refused, with no end, and `status` said `healthy 3/3`.

**Cause.** The fullest disk set the shard's limit unless it had nothing to free. This one had much to free, but only by a snapshot that did not fit. And as nothing was written, it never failed and dropped out.

**Fix.**
- A disk frees nothing if a snapshot of its keys alone does not fit, or if it has had no room for 25 s without saving one, whatever the reason. A minority of such disks is passed over, and `status` names them.
- The room of quiet writers is that of the majority's fullest disk. So one disk never stops them, not even while it is waited for.

To give up at the first failed snapshot would be too soon: a snapshot with its history often does not fit, and then it is the shard's early compaction that lets the next one succeed.

**Test.** `TestOneDiskThatCannotSaveASnapshotHoldsBackNoWriter`.

**Cost.** One more field between replicas. Very many quiet writers can fill a minority's disk before it has freed space, and that replica then drops out.

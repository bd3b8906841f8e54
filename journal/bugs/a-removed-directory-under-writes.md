# A directory that was removed under writes lost the state

**Found by** an independent test of the fixes for disks.

**How it showed.** A shard's directories were removed under 10 MB/s of puts, and its replicas lost all data, where idle ones saved it.

**Cause.** Two writes failed before the check of each second could save the state: one that asked how much room the directory had, and one that made the next segment. A failed write drops the state.

**Fix.** The reserve lets a write pass when the directory has gone. The log makes the directory again for a new segment.

**Test.** `TestWritesGoOnWhenTheDirectoryIsRemoved`.

**Cost.** The reserve for critical shards does not hold until the directory is back, about a second.

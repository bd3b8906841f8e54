# A full replica never saw its directory go

**Found by** an independent test of the fixes for disks. The fix for [a full disk and a power cut](a-full-disk-and-a-power-cut.md) caused it.

**How it showed.** A follower dropped out on a full disk. Its directory was removed and the disk freed, and it said `no space left on device` for ever.

**Cause.** It left its wait only when it could make a file in that directory.

**Fix.** It also leaves when a file of its log has gone, [saves its state](lost-files-were-not-always-replaced.md) or is rebuilt, and opens the log again.

**Test.** `TestAFullReplicaWhoseDirectoryIsRemovedIsRebuilt`.

**Cost.** A listing of the directory twice a second while it waits.

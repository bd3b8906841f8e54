# An unreadable file and a total power cut kept a shard down

**Found by** an independent test of the fixes for disks.

**How it showed.** After a power cut of all machines, one replica got EIO on a segment, and the shard had no leader.

**Cause.** The replica gave the file up only once the others committed, and answered nobody meanwhile. They waited for its answer.

**Fix.** It also gives the file up when a majority of the shard's replicas answer with intact logs of one history. Each acknowledged write reached a majority, so one of those has it.
A log is intact if it is open, is not known to have lost data, and holds more than it was founded with. Its replica must know all the listed replicas as voters, since a growing shard commits on fewer.
The files are set aside as after any damage, and the replica answers as one that has lost data.

**Considered, not built.** It could answer as one that has lost data, and leave its files alone. But if the file became readable again, it would return with
a term, a vote and entries that it had denied having.

**Tests.** `TestAnUnreadableFileKeepsNoShardDownAfterAPowerCut`. `TestAnUnreadableFileIsKeptWhileAPeerHasLostData` shows the limit: there the file is the last copy, and becomes readable again.

**Cost.** The shard is down for the 10 s in which the file is tried. The disk then counts as lost, as a damaged one does, so none of the other two may be an old copy.
If the disk cannot write a new file either, or the shard is growing, the shard still waits until that replica is started with an empty directory.

# An unreadable file and a total power cut keep a shard down

**Found by** an independent test of the fixes for disks. **Not fixed.**

**How it shows.** After a power cut of all machines, one replica gets EIO on a segment, and the shard has no leader.

**Cause.** The replica gives the file up only once the others commit, and answers nobody meanwhile. They wait for its answer.

**Considered, not built.** It could answer as one that has lost data, and leave its files alone. But if the file became readable again, it would return with
a term, a vote and entries that it had denied having. That needs a proof, and a fault in the simulation, first.

**Way out.** Stop that replica and move its directory away. It then answers as one that has lost data, and is rebuilt.

**Test.** `TestAnUnreadableFileKeepsNoShardDownAfterAPowerCut`, marked as a known bug.

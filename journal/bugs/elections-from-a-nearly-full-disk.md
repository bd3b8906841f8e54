# A nearly full disk cost an election at each opening

**Found by** an independent test of the fixes for disks.

**How it showed.** An unproven follower with 800 KiB of room, behind by values of 1.4 MB, caused 25 elections in 15 s.

**Cause.** It tested its disk with 512 KiB, asked to rejoin, failed its first write and began again.

**Fix.** After such a failure it waits for room for that write. Proven replicas cost no election, and keep the small test, so that they can go on with small writes.

**Test.** `TestAnUnprovenLogAsksForRoomForTheWriteThatFailed`.

**Cost.** None measured.

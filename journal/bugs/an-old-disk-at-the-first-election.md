# A new group stays down if a disk goes back during its first election

**State: open.** It loses no data, since nothing has been committed.

**Found by** seed 888 of `TestRestriping`, with the dice of [marks](../gets-by-key.md). One replica said that two of three had lost data, and those said that they were founded empty, unlike it.

**Cause.** The founders name their history by the sum of their tokens. They had agreed, and one had just been elected. Then another's disk went back to a copy from before it drew its token, so it drew a new one.
The third founder still had a report from before the election, and so followed it to a new sum. The leader now has one empty entry more than they have, in another history. Neither side can tell that this entry holds nothing.

**Way out.** `keyspace status` names it: move the leader's directory aside, or run `keyspace recover`.

**Fixes that were thought through, and not built.**

- A replica that has voted keeps its history. That deadlocks if only one has voted, since the others rename and wait for it to agree.
- It keeps its history for a while after a vote. That misses the case in which the vote was the old disk's.
- A founder that sees a new token first falls silent, and renames only once all the others' reports say that they are silent too. This seems right. It changes the code that decides which disks are trusted, for a fault that needs a restored disk in a group's first second.

**Test.** `TestAnOldDiskAtTheFirstElectionDoesNotStopAGroup` is an expected failure.

# A watch was told of old progress after a split

**Seen.** `TestMachinesAreSplit` failed once. A watch that asked for progress was told revision 16,278, though a client had already seen one of the new shard's, which are above a billion.

**Cause, by reading.** Routers learn of the cutover at different times. Gets and writes on a late router meet the old shard's fence, and wait. A request for progress names no key, so it passed the fence, and got the old shard's revision.
No event was skipped, but a client that took the answer for "I am current" was wrong.

**Options.** The hub could hold all its answers while the fence is up, but an interrupted split would then stop every new watch of the old shard. The split could wait for every router before the new shard opens, but it would then need every router.

**Fix.** While a router has watches of moving keys, it reads the fences after it has read the revision, and before it answers. If the fence is up it ends those streams, as it would have at the cutover.

**Test.** `TestTheOldShardReportsNoProgressForKeysBehindASplitsFence`.

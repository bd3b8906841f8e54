# A full shard refused updates that did not grow

**Found by** an independent test of clients.

**How it showed.** One Deployment filled the pod budget. Another's older pods then refused 200 of 200 swaps to the same value, and 200 of 200 that were 1,000 bytes shorter.

**Cause.** Growth is judged in packed bytes. The newest dictionary had forgotten the old pods, so the same value was ten times larger as stored.

**Fix.** A key's own room is also measured in plain bytes, and an update passes by either measure. The plain one holds only until the shard is a ninth past its budget,
since such updates can truly multiply what is stored.

**Cost.** Those updates can use room that growing ones had.

**Test.** `TestAnUpdateThatPacksWorsePassesAFullShard`.

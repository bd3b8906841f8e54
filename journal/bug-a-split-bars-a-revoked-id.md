# In a split, the ID of a revoked lease could not be granted again

**Found by** an independent test of clients.

**How it showed.** From the cutover until the old shard had purged its keys, the grant got FailedPrecondition, which no client retries: 3 of 3. A killed command made that last until it was repeated.

**Cause.** The old shard [keeps the moved keys past their lease's end](bug-a-spared-key-joins-a-new-lease.md), and refused the ID while they named it. It could not tell whether the split might still be called off.

**Fix.** Once the new shard serves, the command raises the fence to a level that says so. Keys behind it are never served again, so they bar no ID. Before that, the grant waits for the cutover, as a call on those keys does.

**Not chosen.** Deleting the old keys at the grant. A watcher on a router with the old map would hear of the delete of a key that may have been written again in the new shard.

**Cost.** Two more commits in the cutover's pause. If the old shard does not take them in a second, the split goes on, and the ID is barred until the purge as before.

**Tests.** `TestTheIDOfARevokedLeaseIsFreeBeforeASplitHasEnded` and `TestAKeyThatHasLeftKeepsNoIDFromUse`.

# In a split, the ID of a revoked lease could not be granted again

**Found by** an independent test of clients.

**How it showed.** From the cutover until the old shard had purged its keys, the grant got FailedPrecondition, which no client retries: 3 of 3. A killed command made that last until it was repeated.

**Cause.** The old shard [keeps the moved keys past their lease's end](a-spared-key-joins-a-new-lease.md), and refused the ID while they named it. It could not tell whether the split might still be called off.

**Still open.** One fix was made and undone. Once the new shard served, the command raised the fence to a level at which the keys behind it barred no ID.
The guess was that those keys are never served again. An independent test of that change showed otherwise, 2 of 2, with a machine that died in the copy:

- A router with the old map listed the revoked lease's key under the new lease.
- After the new shard was recovered from that machine, the repeated split copied the keys again. The key was then served, on the new lease.

A refusal is better than a wrong answer. A key names its lease by ID alone, so a sound fix must mark the spared keys as those of an ended lease, in the state and in the copy. That was not built.

**Not chosen.** Deleting the old keys at the grant. A watcher on a router with the old map would hear of the delete of a key that may have been written again in the new shard.

**Test.** `TestTheIDOfALeaseRevokedInASplitIsGrantedWithoutItsKeys`, in which the refusal is marked as known.

**Later.** Fixed. A lease that begins while a fence spares keys with its ID is dated with the shard's revision, as leases on stripes already were. Keys that are no newer are not listed, are deleted if the fence is lifted, and are left out of a repeated copy. The test has lost its marker, and `TestALaterGrantTakesNoKeyThatOutlastsItsLease` is new.

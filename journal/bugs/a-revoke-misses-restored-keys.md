# A Revoke missed keys that a restore had brought back

**Found by** reading the manual, which admitted it.

**How it showed.** A backup can have the default shard from after a lease's end, and another shard from before it. After its restore, a Revoke said `lease not found` while the keys were there. So it did if a recovery had lost the grant.

**Cause.** A Revoke ended only the parts that the home lists.

**Fix.** A home that has been restored or recovered searches every holder before it says that. The search is the one that precedes a grant of a chosen ID.
To end such parts at the restore would be early for a lease that was granted between the two shards' moments, and nothing tells the two cases apart.

**Cost.** In such a home, for good, a Revoke of an unknown lease needs every holder to be up.

**What stays.** A restore goes back to the backup, so it undoes a Revoke that was not acknowledged before that began, in all shards or in some. A client whose deletes are restricted starts no search, since it might end keys that it may not delete.

**Tests.** `TestARevokeFindsTheKeysThatARestoreHasBroughtBack`, and `TestARevokeEndsTheKeysOfALeaseThatItsHomeHasLost` with real processes.

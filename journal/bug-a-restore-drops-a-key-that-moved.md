# A restore deletes a key that moved to another lease during the backup

**Found by** an independent test of the operator's tools.

**How it showed.** A key was put on a second lease and its first was revoked, after the key's shard was saved and before the lender was. The restored cluster deleted the key.

**Cause.** The backup has the key on its first lease, and a lender in which that has ended. The audit ends the copy with its keys.
A snapshot of etcd from before the move has the key and its first lease, so the key would stay until that ran out or was revoked. One from after the move has it on the second lease.

**Open.** No fix was tried. The backup does not tell a key that moved from one that was revoked. It would have to save the lenders' leases before the holders too, and bring back those that ended in between.

**Test.** `TestARestoreKeepsAKeyThatMovedToAnotherLease`, marked.

# Revoke checked a lease's keys too early

**Found by** an independent test of access rules. **Fixed.**

**How it showed.** A denied client revoked while the owner put a denied key on the lease. In about 200 of 500 rounds both succeeded, and the key was gone.

**Cause.** The router read the keys, and then revoked with no condition.

**Fix.** A restricted client's Revoke seals the lease, and each copy, before the check that counts. A sealed lease takes no put, and an ordering group passes the seal to its stripes.
The revoke names the lender's seal, and fails if that has been lifted. A put that meets a seal waits 0.1 s and lifts it: first at the lender, then in its own shard.
So no clock decides anything, and a router that dies leaves nothing that the next put does not clear. Seals are numbered upwards by the lender, so the late steps of an earlier one change nothing.

| Option | Verdict |
|---|---|
| A condition on the lender's revision and its number of copies | The first fix. It missed a key that is put in a shard which has its copy already, or in a stripe |
| Deny the revoke whenever the lease has a copy in a shard where the client is denied anything | Tried. It breaks what the manual offers: `TestARuleThatDeniesReachesOpenWatchesAndLeases` revokes a permitted lease in such a shard |
| End the copies first, on condition | A failure halfway deletes keys of a lease that lives. Not built |
| A seal that lapses | A revoke that is in the lender's log may commit any time later. Not built |
| Seal by marking the copy as ended, and unseal with a new serial | A router that died between the two shards would leave a copy that the lender cannot name. Not built |

**Cost.** A restricted client's Revoke takes two checks, and up to two more commits in a row. One whose lease's keys keep changing may be told to try later.
A put that lifts a copy's seal needs the lender, as the first put does. That holds [on the holder's own port too](a-dead-routers-seal.md).
The log has two new operations and a directive, and the snapshot a record.

**Tests.** `TestARevokeDeletesNoDeniedKey`, `TestAWriteLiftsTheSealOfARevokeWhoseRouterDied` and `TestASealOutlastsASnapshotAndTheStepsOfAnEarlierOne`.

**Later.** The seals are gone. [Each shard now times its own part of a lease](../timing-leases-in-parts.md). A restricted client now revokes only leases that no other identity granted. A key that is put on such a lease while its Revoke runs goes with it, as it would if the granter stopped renewing.

# A restore deletes a key that moved to another lease during the backup

**Found by** an independent test of the operator's tools.

**How it showed.** A key was put on a second lease and its first was revoked, after the key's shard was saved and before the lender was. The restored cluster deleted the key.

**Cause.** The backup has the key on its first lease, and a lender in which that has ended. The audit ends the copy with its keys.
A snapshot of etcd from before the move has the key and its first lease, so the key would stay until that ran out or was revoked. One from after the move has it on the second lease.

**Fix.** The backup reads the lenders' leases just before it saves each holder. At its end it lists, as `ended_leases` in the manifest, each copy in a saved holder whose lease the saved lender lacks.
The restore gives those leases back to their lenders, with the time that they had left, before any replica starts. A lease that had ended before the holder was saved stays ended.
A lease can also be granted between that read and the holder's snapshot, as when a client moves its key all the time. Its TTL is then unknown. It [gets 60 s](a-restore-holds-a-lock-for-a-month.md), unless another of the backup's reads saw it.
The same goes for all ended leases if the read fails, and for one that a recovery had lost and no audit had yet ended.

| Option | Why not |
|---|---|
| Only bring back the leases that were read first | It misses one that is granted after that read |
| Repeat or refuse the backup | Leases of events end all the time, so it might never finish |
| Work it out in the restore, also for old backups | A copy has no TTL, so every TTL would be a guess |

**Cost.** For each holder, each lender's leader sends its leases once more, and the backup keeps them in memory. Keys that were revoked during the backup are back until their lease runs out, as in an etcd snapshot from before the Revoke. The lease's keys in the lender itself are not.
If a lease has ended, the lender's replicas load and write the state where they would copy it. The backup's format number is the same: an earlier build ignores the list.

**What stays.** Backups of earlier builds have no list. If the ID was [granted again](a-restore-gives-revoked-keys-to-a-later-grant.md) during the backup, the key ends with that grant, which may be shorter.
A lender has one lease for each ID, so the first cannot be given back. `TestARestoreGivesNoKeyTheTTLOfTheShardsLongestLease` marks it.
By reading, a holder that is restored alone loses the keys of leases that its running lender has ended. That is as promised: the lease has ended, and a later move of the key is a write that the backup lacks.

**Tests.** `TestARestoreKeepsAKeyThatMovedToAnotherLease`, `TestARestoreKeepsKeysThatMoveFromLeaseToLease` (0 of 4 keys were left without the fix) and `TestAnEndedLeaseIsTracedToItsLenderAndItsTTL`.
The first used to join the files of two backups, which no fix in the backup can see. It now moves the key during one.

**Later.** [Each shard now times its own part of a lease](../timing-leases-in-parts.md). No lease is revived any more. Reviving had brought one back without its own shard's keys, and keep-alives confirmed it: `TestARestoreRevivesNoLeaseWithoutItsKeys`.

# An export made a restored lease renewable

**Found by** an independent tester, with the real programs. The dropped keys were a lead from reading, and showed when it was tried.

**How it showed.** A restore lost a lease's key, so its keep-alives were refused. After either kind of export, etcd confirmed them. And if a recovery had lost a lease whose keys were in another shard, the snapshot lacked those keys, within their TTL.

**Cause.** An export copied each home's leases by their IDs, and took a key with any other lease for one that was about to go.

| Option | Result |
|---|---|
| Refuse while such a lease lasts | Events' leases would bar an export for an hour after each restore, and after the `reopen` that a killed export needs |
| Leave the lease out | Its keys end early, which frees locks |
| **Give its keys a lease with the same TTL and another ID** | Chosen. No client can renew it, or win a lock with the old ID |

**Fix.** Both exports [ask for each lease and part](../vouching-for-a-lease.md). The new ID is a hash of the old, so a repeated run finds its keys in place. A live export that meets a recovery after it has copied a lease's keys is refused, and must be repeated.

**Cost.** In etcd a Revoke of the old ID finds no lease, and the keys stay until they expire.

**Tests.** `TestNoExportMakesARestoredLeaseRenewable` and `TestAnExportKeepsTheKeysOfALeaseThatItsHomeHasLost`.

# A client that was denied `delete` deleted by a lease

**Fixed.**

**Found by** an independent tester.

**How it showed.** The client's delete and Revoke were refused. `put --ignore-value --lease` with a lease of 3 s passed, and another client's key was then gone.

**Cause.** A put with a lease needed only `put`.

**Fix.** Where a client may not delete, it may put a key on a lease only if the key is new or on that lease already. The router wraps the write in a Txn that compares the key's version and lease, so the check and the write are one step.

| Option | Why not |
|---|---|
| Ask for `delete` with every lease | A client that may only add could no longer write its own Events, or other keys that expire |
| Read the key first | A key that is created between the read and the put would be taken |

**Test.** `TestAClientThatMayNotDeleteMovesNoKeyToALease`.

**Cost.** Each put with a lease looks through the rules once more. Such a client's swaps with a lease take a linearizable read first, and each put with a lease counts as two more of a Txn's 128 operations. Not measured.

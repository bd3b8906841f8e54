# A client that was denied `delete` could not make some puts with a lease

**Fixed,** once cluster version 10 is in force. **Found by** an independent tester.

**How it showed.** A Txn of 43 new keys got `Internal`. A create of a key that exists got `permission denied`, though its put could not run.

**Cause.** [The router's wrapping](a-lease-deleted-for-a-denied-client.md) used up the client's 128 operations, and tested the puts of every branch.

**Fix.** The router marks the puts, and the shard checks those on the path taken. The marks make the write malformed for older builds, and under version 9. The router then wraps it as before, with both faults.

**Test.** `TestAClientThatMayNotDeleteMovesNoKeyToALease`. **Cost.** Before `finalize`, such a write takes two attempts. Not measured.

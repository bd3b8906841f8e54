# A client that was denied `delete` could not make some puts with a lease

**Fixed.** **Found by** an independent tester.

**How it showed.** A Txn of 43 new keys got `Internal`. A create of a key that exists got `permission denied`, though its put could not run.

**Cause.** [The router's wrapping](a-lease-deleted-for-a-denied-client.md) used up the client's 128 operations, and tested the puts of every branch.

**Fix.** The router marks the puts, and the shard checks those on the path taken. The marks make the write malformed for older builds, and under version 9. At first the router then wrapped it as before, so writes that 22ef8551 took failed during the upgrade.
Now it first runs the Txn as a read, which finds the path and each key's lease. That is two steps: until `finalize`, a key that another client writes between them can still be moved, as any could in 22ef8551.
No wrapping can do better, since a full Txn has no operation to spare.

**Test.** `TestAClientThatMayNotDeleteMovesNoKeyToALease`, and `TestAClientThatMayNotDeleteCreatesLeasedKeysBeforeFinalize`. **Cost.** Before `finalize`, such a write takes two attempts and a read. Not measured.

**Two more,** from another independent tester.

- The second attempt was sent before the first had given back its room for a large reply, so after 63 such Txns the router refused all large ones. It is now sent afterwards.
- kube-apiserver puts a key on a fresh lease at each update, so a rule that denied only deletes cost it its own lease and its Event updates. A key that has a lease may now move to one whose TTL is no lower.
  Deadlines or granters would be a stricter test, but stripes know neither, and a gateway's Events pass to kube-apiserver. The price is that such a client can move another's leased key to a lease that nobody renews.

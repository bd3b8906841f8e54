# A backup takes an imported lease for the default shard's

**Found by** an independent review of the fix in [the lender of a moving key](a-restore-gives-a-moving-key-to-another-lender.md), which caused it. No release has it.

**How it showed.** An export with an override put a unified port's lease in the override's etcd, and an import gave it to that override's shard. A split took its key.
During a backup the key went to another lease, and the first was revoked. After the restore the key, whose leases were all of an hour, was deleted in 60 s. That took 3 runs of 3, and 0 of 2 before that fix.

**Cause.** `lenderOf` took an ID from the default shard's range for proof of the lender, before it looked at any record. Only grants keep to that range. An import does not.

**Fix.** The ID counts only after the lenders' records and the leases that the backup saw. It still comes before a serial that merely fits. The review's case passes, by a chosen ID, by an export, and with no revoke. It costs nothing.

**The same mistake elsewhere.** Routers skip the check of a loan for such an ID. That would do harm if the default shard and another both owned it, as a lease with keys in two etcds might after an export and an import.
We ran that, and the import refuses it: `both have a lease`. By reading, a put on the unified port can still join such a lease of one other shard, where another ID gets `lease already exists`.
It is the lease that the override's etcd would have given the key. Giving these leases to the default shard instead would hide them from the port that their clients are told to move to.

**Test.** The last case of `TestAnEndedLeaseIsTracedToItsLenderAndItsTTL`, which failed first.

# An export that was called off ended leases

**Found by** an independent test of clients. A client renewed a lease of 10 s every second. The target paused in the freeze, the command said that the source was as it had been, and the lease's key was deleted.

**Cause.** The fence refuses keep-alives and puts off expiry, but deadlines ran on. A lapse and `reopen` had the same effect.

**Fix.** The shard notes when the fence went up. When it is lifted or lapses, each lease that was running then moves on by the time between. The fence has a new operation for this, `OpFreeze`, so older logs replay as they ran.

**Tests.** `TestAFreezeTakesNoTimeFromLeases`, `TestAnExportThatIsCalledOffTakesNoTimeFromLeases`.

**Cost.** A lease that nobody renews ends later by the freeze. Lifting the fence visits every lease in one entry. Snapshots have one more kind of record.

**Rejected,** without being built. Renewing every lease would revive one that was due and not yet expired.
Taking keep-alives in the freeze would also keep clientv3's `KeepAlive` from giving up after a TTL with no answer. But etcd would have to be given those renewals after the cutover, when an error can no longer call it off.

# A put on a shard's port joins another port's lease

This is open.

**Found by** reading, and then by a test with real processes.

**How it shows.** A client of the pods' port grants the ID 7, and revokes it. A client of the unified port grants 7 and puts a pod on it. The first one's late put is then taken, and its key goes with the other's lease.
One etcd would do the same, but two ports' leases are meant to be apart.

**Cause.** A write on its shard's own port does not say which lease it means, and the log takes a copy for a lease.

An ID that the store chose names one lease only, so its key joins the lease that was meant. Once a Revoke has answered, the put gets `lease not found`.
After an expiry it is taken until the copy ends, as on the unified port: that is the lateness which the guarantees allow.

| Fix that was considered | Why not |
|---|---|
| The log refuses a put on a copy that comes with no loan | Old entries must replay as they ran, so new ones need a flag, and that a new log format and protocol |
| The router marks such writes | It would copy every Event, and a replica that ignored the mark would differ from its peers |
| The router first reads the lease | A chosen ID looks like a random one, so every Event would take a linearizable read. A cache goes stale in just this case |
| The leader refuses it before the log | It would parse every write, and could refuse one that is sent again and has run |

None was built. The first is the right one, at the next change of format.

**Test.** `TestAPutOnAShardsPortJoinsNoLeaseOfAnotherPortWithItsID` is marked.

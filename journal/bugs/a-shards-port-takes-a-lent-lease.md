# A put on a shard's port joined another port's lease

**Found by** reading, and then by a test with real processes.

**How it showed.** A client of the pods' port grants the ID 7, and revokes it. A client of the unified port grants 7 and puts a pod on it. The first one's late put was then taken, and its key went with the other's lease.
One etcd would do the same, but two ports' leases are meant to be apart.

**Cause.** A write on its shard's own port did not say which lease it meant, and the log took a copy for a lease.

**Fix.** The log refuses a put on a copy that comes with no loan, with `lease not found`. A router already gives a loan to every write that means another shard's lease, unless the ID is in the default shard's range.
Such an ID names one lease only, so a put on its copy is still taken on any port.

Old entries must replay as they ran, so the rule holds only in sessions whose ID is a multiple of 4. Routers now draw those. Earlier ones drew odd IDs, and then IDs that leave 2.
This is part of log format 4 and protocol 8.

**Who relied on it.** The manual has always said that a shard's port has that shard's leases alone. A copy could not be renewed there, and a put found one only if another port's write had made it.
kube-apiserver reaches a prefix that was split off through its old port, whose writes have loans. It is restarted to change ports, as after an import, and then grants new leases.
Split, import and restore load keys without puts. A stripe knows a copy as its ordering group does, by its lack of a TTL.

**Cost.** Nothing is added to a write or to the log. In a shard that holds copies, a put with a lease takes one more look-up in memory; that was not measured.
A program that reads a key's lease and names it in a put on the shard's own port is refused if the lease is another port's, and its ID was chosen, imported or drawn by a split's source. `ignore_lease` keeps such a lease.

| Other fix that was considered | Why not |
|---|---|
| The router marks each write on a shard's own port | It would copy every Event |
| The router first reads the lease | A chosen ID looks like a random one, so every Event would take a linearizable read. A cache goes stale in just this case |
| The leader refuses it before the log | It would parse every write, and could refuse one that is sent again and has run |

**Tests.** `TestAPutOnAShardsPortJoinsNoLeaseOfAnotherPortWithItsID`, with and without stripes, and `TestAPutWithNoLoanTakesNoCopyButInOlderLogs`.

**Left as it is.** A review mixed this build with the one before it, which has the same protocol number, and the replicas differed on such a put. No release has that number, so none can join this build.

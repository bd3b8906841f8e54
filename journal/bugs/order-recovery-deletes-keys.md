# Recovering an ordering group deleted keys, and lost grants and ends of leases

**Found by** independent tests of stripes and of recovery. The manual admitted the lost grants and ends.

**How it showed.** A lease was granted while one replica of the ordering group was down, and 300 keys used it. The other two lost their disks. After `recover`,
none of the keys was left, though no stripe had lost anything and the lease lived. A lease that was revoked in that time came back.

**Cause.** Each stripe that rejoined was told the leases of the old log, and deleted the keys of any other.

**Fix.** A stripe rejoins with a *claim*: its leases, its latest range deletes, and how far it is informed. A recovered ordering group waits for all claims, and learns from
those that have gone past its own log (`state/rejoin.go`). Until then it refuses, for a retry, whatever names a lease that it lacks: a keep-alive or an audit would otherwise hear that it had ended.
A stripe does not know a copy's serial, so such a copy passes for any grant until the audit mends it.

| Rule for leases | |
|---|---|
| The union of all, stripe by stripe | Loses no key, but undoes revokes |
| End what any stripe has seen end | One that is behind would delete the keys of an ID that was granted again |
| **End what the best informed stripe lacks, unless one that has it went as far** | Needs all claims first, so the snapshot has a record for them |

At first a lease's time to live was held back only if the lease was unknown. The second run of the cluster test then saw a revoked one, just before the stripes were heard.
Now all are, and `recover` returns once the stripes have rejoined. It also restarts a stripe that a healthy ordering group refuses, as after a restore of that group's machines alone.

**Tests.** `TestRecoveryKeepsWhatAnyGroupHolds`, `TestNoLeaseIsCalledUnknownUntilEveryStripeIsHeard`, `TestOrderingGroupGetsItsLeasesBackFromItsStripes`,
`TestRecoverTakesBackStripesThatTheirOrderingGroupHasLost`.

**Cost.** After a recovery of the ordering group, no stripe serves until all have reported. A lease that comes back starts its TTL anew. A report has one more byte, by which
those of earlier builds replay as they ran. A stripe remembers one page of range deletes, and only since its replica loaded a snapshot.

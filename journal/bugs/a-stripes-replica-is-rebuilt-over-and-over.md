# A stripe's replica is rebuilt over and over after its ordering group differed

**Open. Found by** one failure of `TestCheckComparesMoreThanKeys/a_lease_of_an_ordering_group` on shared cores.

**How it showed.** The ordering group's replica with the extra TTL lease had won the first election, and was outvoted and rebuilt as it should be. But one replica of a stripe then differed from its two peers.
It copied the leader's snapshot, of index 1, was outvoted again at the next `check`, and so on for the test's whole minute.

**Reruns.** With the lease in the replica that usually leads first, and six runs at once on four cores, the test gave up in the same wait once in 62 runs. That was a build from before [the digest of history](../a-digest-of-history.md).
The test as it stands passed 15 runs of 15 on that build.

**Cause, guessed from reading.** `ResetLeases` is made from the ordering replica's own leases. If two of a stripe's replicas got it from the odd one, they hold a lease that no replay from their older snapshot brings back.
The majority is then the wrong side, and its copy never agrees with it.

**To try.** Have a leader save a new snapshot before it has a replica rebuilt, so that the copy is of the state that was compared. That ends the loop, but spreads the wrong lease. A verdict against an ordering replica could instead reset every stripe's leases.
No fix was tried, and no test shows it every time.

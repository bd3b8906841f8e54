# A fifth machine joins beside a dead one, and healing sticks

**Found by** following the manual, in 3 runs of 3.

1. Found four machines with the standard shards and `heal_after: 10s`.
2. Kill one that has a lease replica.
3. Two seconds later, start a fifth with `--join`.

The lease shard stayed degraded at 4/5, with a leader, for the 35 s that it was watched. `status` said that `leases-5` cannot leave the dead machine, since the cluster has no replica named `leases-4`.
The other shards healed. When the dead machine returned, the shard reached 5/5.

**Cause.** We first blamed the join, but healing grew the shard. Where a file gives no count of replicas, stripes or routers, the names in its placement do, and healing moved a process by deleting its entry.
Without `leases-3` the shard looked new, and got five replicas on five machines. Without `leases-5` it looked like one of three, so `leases-4` was an error.
So `leases-5` could not be healed in any cluster that had five by default, even with no join. The simulation of healing mostly gave its counts in the file.

**Fix.** The entry stays, and only stops pinning the process, as in a drain.

**Test.** `TestHealingKeepsTheCountsThatAFileLeavesToItsPlacement` kills each of 4 and of 7 simulated machines. Two of the 11 cases stuck before the fix.

# A fifth machine joins beside a dead one, and healing sticks

**Open,** with no test yet. **Found by** following the manual, in 3 runs of 3.

1. Found four machines with the standard shards and `heal_after: 10s`.
2. Kill one that has a lease replica.
3. Two seconds later, start a fifth with `--join`.

The lease shard stayed degraded at 4/5, with a leader, for the 35 s that it was watched. `status` said that `leases-5` cannot leave the dead machine, since the cluster has no replica named `leases-4`.
The other shards healed. When the dead machine returned, the shard reached 5/5.

**Likely cause.** A critical shard has five replicas by default once there are five machines. So the join grows it, and places `leases-5` on the dead machine.
`apply` [refuses such a growth](a-growth-with-a-dead-machine.md), but a join does not. With `replicas: 3` in the file, the same steps healed.

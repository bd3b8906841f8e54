# A Revoke missed a grown shard's new replicas

**Found by** an independent test of the operator's tools.

**How it showed.** A lane has only the default shard's port. `apply` takes another shard from three replicas to five, and a new one leads.
Every Revoke on that lane of a lease with a key in that shard failed with `no leader`, while all shards committed. `keyspace restart` found nothing to restart.

**Cause.** A router reaches shards that it does not serve, to seal and end copies of leases. It took their replicas from the file with which it had started.
A growth restarts only the routers that serve the shard.

**Fix.** If the latest file has another number of replicas, the router takes the shard from that, as it does one that was split off since.
Restarting such routers would also have done, but every growth would then disturb lanes that it does not concern.

**Cost.** Until its next restart the router keeps one idle client, with no connection, for each later file under which it has reached that shard.

**Test.** `TestARevokeReachesTheNewReplicasOfAShardThatItsRouterDoesNotServe`.

# A denied client deleted denied keys through the default shard's port

**Found by** an independent test of access rules.

**How it showed.** A client that was denied `/registry/pods/` listed the leases on the default shard's port and revoked one. The pod on that lease went.

**Cause.** A lease's keys in other shards were checked only on ports that reach them.

**Fix.** The check goes by the lease's copies. If the port cannot list a holder's keys, the client must be allowed to delete any key of that shard.

**Cost.** A client that is denied part of a shard must revoke its leases there on the unified port.

**Test.** `TestARevokeDeletesNoDeniedKey`.

# An imported lease looked expired on its keys' port

**Found by** a review of the manual, which admitted it. A keep-alive, put or Revoke got `lease not found` on a shard's port, while the lease lived and had keys there.

**Cause.** The default shard keeps the main etcd's leases, and other shards get parts. A shard's port knew only its own shard's leases.

**Fix** (`internal/router/importedlease.go`). A part of an imported lease has the grant number 0. When a port's shard answers with such a part, the router passes the call to the lease's home. No format changes.
A client that a rule restricts gets `permission denied` for a keep-alive or Revoke there, since that port may be unable to check the lease's other keys.

Giving the lease to the one shard that has its keys was rejected: it would then look expired on the unified port. So was passing on only keep-alives, which would keep a session alive that could put nothing.

**Test.** `TestAnImportedLeaseLivesOnThePortOfItsKeys`, for each class and for stripes, which fails without it.

**Cost.** Those calls need the default shard. On a shard's port, a put or Revoke that finds no lease takes one more read. It was not measured. A port whose shard got none of the lease's keys still does not know it.

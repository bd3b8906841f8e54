# Continuing the last release's import ended with "operation 11 failed with code 6"

**Found by** an independent test of clients. 29af93a began an import with an override that goes to two shards, and this release continued it. The error named no cause and no way on.

**Cause.** 29af93a [gave each of those shards a lease of its own](an-import-cuts-a-lease-in-two.md). This release has them borrow the default shard's, and a shard refuses to borrow an ID that it has. That refusal had no text.

**Fix.** The import names the lease and the cause, and says to start again with a new cluster. That loses nothing: the cluster has served nobody, and etcd is left in service.

**Rejected.** Keeping the shards' own leases would bring that bug back. Replacing them needs a new kind of log entry, since a shard that is loading ends no lease.

**Test.** `TestAnImportRefusesALeaseThatTheLastReleaseCutInTwo`, with the real 29af93a. It then writes to etcd, and imports it into a new cluster.

**A wrong guess.** It was first put down to `export --override`. An export borrows no lease, and so never makes that call. One that 29af93a began with the same overrides was finished by this release, with its keys and leases.

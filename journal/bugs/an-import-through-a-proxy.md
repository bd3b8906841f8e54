# An import through a proxy missed etcd's clients

**Found by** an independent test of clients. With `--from` naming `grpc-proxy`, a lease ended 14 s after the cutover, while etcd still confirmed its keep-alives.

**Cause.** The import compared only the number of members with the number of metrics pages. The proxy lists itself as the one member, and passes on one real member's page. Only the leader counts renewals.

**Fix.** Each listed member's ID must be that of a page. The proxy's is 0, so the import takes it that clients may renew, gives each lease its minute, and says that it could not count.

**Test.** `TestAnImportThroughAProxyAllowsForClientsThatItCannotSee`.

**Cost.** The check for watchers after the cutover passes only with the members' own addresses.

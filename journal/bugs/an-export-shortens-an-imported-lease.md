# An export ended a freshly imported lease early

**Found by** an independent test of clients. After an import, a lease with a TTL of 10 s had 69 s left. An export followed at once, and 15 s later the lease and its key were gone.

**Cause.** An import gives a lease its TTL and a minute. etcd gives a lease no more than its TTL, and the export did not look at the difference.

**Fix.** Before it copies, `export --cut-over` waits for the largest such difference. Only an import makes one, so it reads the leases once.
A run that finishes an earlier cutover does not wait: that one has, and no store serves meanwhile.

**Rejected.** A longer TTL in etcd would hold for every later renewal too. Renewing after the cutover needs a process that outlives the command. A refusal would only make the operator do the waiting.

**Test.** `TestAnExportDoesNotShortenALeaseThatHasMoreThanItsTTL`.

**Cost.** A rollback right after an import takes up to a minute longer, with Keyspace in service. So does each test that moves leases there and back.

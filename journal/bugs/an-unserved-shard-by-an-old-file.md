# A lane could not revoke leases with keys in a shard that had got stripes

**Fixed.**

**Found by** an independent tester.

**How it showed.** A lane served only `default`. After `events` had got its first stripes and its replicas had restarted, each Revoke through that lane said `request timed out` at once. The lease ended, and its key stayed.

**Cause.** Only the routers that serve a shard restart for a change to it. The others reached it by the file that they had started from, and so sent writes with no permit, which an ordering group refuses.

**Fix.** A router reaches a shard that it does not serve by the latest file, with a new client for each file. Replicas [judge that client's layout](a-router-that-missed-a-layout.md) too.

**Test.** `TestARevokeReachesAShardThatHasGotStripesAndThatItsRouterDoesNotServe`.

**Cost.** New connections to such a shard after each change of the file. Not measured.

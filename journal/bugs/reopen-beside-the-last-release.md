# Beside the last release, `reopen` left leases renewable

**Found by** an independent tester, with the real programs, in [the fix for `reopen`](reopen-gives-a-lock-two-holders.md).

**How it showed.** With the last release's replicas, keep-alives of a lease from before the reopening were confirmed. With its router they were refused, but each renewed the lease, so its keys never expired.

**Cause.** Only this build reads the record of a reopening, and has the home mark the lease. Both speak the same cluster version, so nothing kept them apart.

**Fix.** Replicas and routers say in their status that they heed that record. Before it changes anything, `reopen` refuses while one answers that does not. It still lifts a fence that no cutover has closed.
The manual now also says that the first refused keep-alive can add one TTL.

**Cost.** A cluster that was closed in the middle of an upgrade must finish that before it reopens.

**What stays.** A process of the last release that is down during `reopen`, or is installed afterwards, still renews such a lease unless this build has refused one of its keep-alives. To shut it out takes a cluster version. The manual says so.

**Test.** `TestReopenRefusesBesideAReleaseThatWouldRenewEarlierLeases`.

# A read of one key did not settle a timed-out write in another stripe

**Found by** [a review of the seams](../a-review-of-the-seams.md), by reading. The test below first showed it.

**How it showed.** A stripe could not reach the ordering group, and a put timed out. A linearizable get of a key in another stripe answered at revision 287, and the put was then applied at 290.
kube-apiserver takes the revision for a list from its cache with such a get, so the list lacked a write that was still to come.

**Cause.** The get asked one stripe, while another held a committed write that had no revision yet.

**Options.**

| Option | Why not |
|---|---|
| Ask all stripes only for a get of a shard's bare prefix | Misses a resource below a wider prefix, and any other client |
| Ask all stripes, and no more | Every linearizable get would fail while any stripe is down |

**Fix.** A linearizable read of one key first asks every stripe, in rounds that a router's reads share. For a stripe that does not answer, the router asks the ordering group to
exclude it, which it does once the stripe has not reported for 1.5 s. The exclusion ends with the stripe's next report. The stripe then waits as for a linearizable read, and reports how far its log
reaches. The ordering group has it skip all through there that has no revision. So a write that was given up before the read has its revision by the read's, or never gets one.
Routers send a skipped write again if its client still waits. Only the new command excludes, so old logs replay as they ran.

An exclusion outlasts the stripe's recovery, [as does its skip](recovery-skips-the-wrong-writes.md). At first it [did not outlast the ordering group's](order-recovery-runs-a-settled-write.md).

**Tests.** `TestAReadOfOneStripeSettlesTheWritesOfAll` in `conformance/faults`, and `TestAnExcludedStripesWritesNeverRun` in `internal/replica/state`. The simulation excludes stripes at random:
600 seeds passed, with 219 returns from an exclusion.

**Cost.** A linearizable get waits for the slowest stripe, and for two or three rounds where it had one: 6.3 ms against 2.8 on three idle stripes, in one run on a crowded machine. When a stripe fails, such gets of all keys pause until it has a leader or is excluded.
At first they [failed through a router that could not reach a stripe](router-cut-from-one-stripe.md) which still reported. A new command, directive and snapshot record.

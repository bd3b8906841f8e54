# A write's 7 s began again with each attempt

**Found by** an independent test of leases, by reading the code after one put took 7.7 s.

**Cause.** The limit counted from each submission to the shard. A router submits a write again after a refusal, a new price, a read, or making a lease's copy or lifting its seal. Those steps had limits of their own.

**Fix.** The limit counts from when the write was admitted, and bounds those steps too. A write that runs out of time while it waits for a copy gets `no leader`, since it has changed nothing.
A call that waits at a split's cutover [keeps its limit too](what-turns-cost-other-clients.md).

**Test.** `TestAWriteThatIsSubmittedAgainHasOnlyTheRestOfItsTime` checks the count. No test on a cluster does, since it would take over 7 s.

# Copies of leases filled a shard that had no keys

**Found by** an independent test of limits.

**How it showed.** On the unified port a client granted a lease and moved one key onto it, 100,000 times. The lease shard was full with no key, and a new node's Lease was refused.

**Cause.** A copy was made as housekeeping, which no budget judges.

**Fix.** The leader judges a new copy like a grant, before the log, so copies with no key share the quarter of the budget that keyless leases have. The put that
wanted it gets `database space exceeded`. Copies that a split brings, and those that replace one, pass.

**Cost.** All copies count as one asker, since the holder does not know the flow. So while one client floods, others' new copies in that shard are refused too. Keys without a lease are not.

**Test.** `TestCopiesWithNoKeyLeaveTheirShardRoom`.

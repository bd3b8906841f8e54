# `check` passed replicas whose TTL leases differed

**Found by** reading, and then shown by founding one replica with a lease of its own. **Fixed.**

**Cause.** Replicas were hashed at a revision, and leases change without one.

**Fix.** They are hashed at [a checkpoint in the log](../a-verdict-in-the-log.md), with their leases.

**Test.** `TestCheckComparesMoreThanKeys`, for a plain shard, a stripe and an ordering group.

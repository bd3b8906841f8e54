# The limit on a critical write's reply was a guess

**Found by** an independent test of odd input. With 32 small keys ahead of well-packed values, each write to the lease shard returned 100 MB.

**Cause.** Only an estimate was held to the 4 MiB, from a range's first keys and the shard's mean packed size.

**Fix.** The state measures the reply before it builds it, as it did for the 128 MiB, against the limit that [its entry states](one-txn-stops-a-shard.md).

**Tests.** `TestAWriteRunsWithinTheLimitsOfItsEntry`, `TestOneWriteCannotHoldUpTheLeaseShard`.

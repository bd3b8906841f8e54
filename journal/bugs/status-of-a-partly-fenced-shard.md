# Status says that a partly fenced shard takes no write

**Found by** an independent test of moves. An export was killed between two stripes' confirmations, and one stripe's fence lapsed. `status` called the shard FENCED while it took 4 of 6 puts. The rerun copied them.

**Cause.** `status` took the first problem among a striped shard's groups for the whole shard's.

**Fix.** It names the stripes that still take writes, and says to repeat the export or reopen. The shard still counts as fenced and unhealthy, as one does with a split's fence around a part.

**Test.** `TestStatusOfAShardWithOneStripeWhoseFenceHasLapsed`.

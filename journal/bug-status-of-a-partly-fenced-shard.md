# Status says that a partly fenced shard takes no write

**Found by** an independent test of moves. An export was killed between two stripes' confirmations, and one stripe's fence lapsed. `status` called the shard FENCED while it took 4 of 6 puts. The rerun copied them.

**Cause.** `status` judges a striped shard by the first leader among its stripes.

**Not fixed.** No fix was tried, for lack of time. `TestStatusOfAShardWithOneStripeWhoseFenceHasLapsed` shows it.

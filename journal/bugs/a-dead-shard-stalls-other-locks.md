# A dead shard held up the locks of other shards

**Found by** an independent test of locks.

**How it showed.** With the event shard down, a freed lock of the default shard was not granted in 14.5 s.

**Cause.** All waiting calls shared one watch stream. A watch of the dead shard waited to be created, and every later one waited behind it.

**Fix.** Each wait has its own stream, as in [the hang by refused observers](refused-observers-hang-locks.md). It costs nothing more.

**Test.** `TestADeadShardHoldsUpNoLockOfAnother`.

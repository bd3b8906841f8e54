# Quiet tenants wait as a crowd begins to flood

**Found by** the tests of overload, and again by an independent test of floods, where quiet tenants waited up to 708 ms at the onset of 3,000 namespaces. None was refused. **Open.**

**Cause.** A flow is known to flood only once it has asked again. Until then the first requests of 10,000 flooding flows are as quiet as anyone's, and take their turns.

**No fix was built.** Serving flows with a quiet past first would not help: the crowd of a bad rollout is made of namespaces that were quiet too.

**Test.** `TestQuietTenantsPassTheOnsetOfACrowd`, as a known bug: 10,000 flows begin at ten times the capacity. Over eight seeds the longest quiet wait was 353 to 631 ms.

## Two more waits, also open

| Case | Measured | Why no fix was built | Marked test |
|---|---|---|---|
| A shard that is short of CPU | In the credit's model, where a third of syncs wait 100 ms for a core, a write takes 253 ms | A quiet write passes the queues, and not the shard. The [variants of the credit](credit-passes-by-its-seeds.md) that cut the mean to 212 ms stored less | `TestQuietTenantsPassAStarvedShard` |
| Callers that retry at once, on the quiet tenant's connection | Beside 4,000 of them a quiet put took 107 to 177 ms, in five runs on four busy cores | The queue is in the client and its socket. [Holding refusals back](../retry-storms.md) helped, and was removed as a control loop that misfired | `TestAQuietTenantPassesCallersThatRetryAtOnce` |

# The revision of a health check or a failed swap settled no other key

**Found by** an independent recorded check, after [those two reads were narrowed](what-turns-cost-other-clients.md).

**How it showed.** A client cancels a put. A get of `health`, or a failed swap of another key, gives the revision R. The put lands at R+1, and a read at R misses it.

**Cause.** Those reads bar only the writes of their own key, so that they wait for no slow writer and starve none.

**Fix, for health checks.** They first got the fixed revision of a range over shards. That [broke ordered clients](a-health-gets-revision.md), so they are ordinary reads now.

**Fix, for swaps.** They settle every key again, at the cost in the last row below. By [proof 1](late-write-after-read.md#what-cannot-be-settled), a call whose revision settles a put must wait for that client's ping or overtake the put. So a failed swap has to wait, starve slow writers, or give no usable revision.

| Option for swaps | Verdict |
|---|---|
| The later read at R waits for the put, or bars it | It does already. But the put can land between the two calls, and then has its revision |
| The fixed revision | A client that loses a swap watches the key from that header, and kube-apiserver's compactor keeps it for its next Compact. Not built |
| Refuse reads at R of the keys that such puts have changed | Needs a replicated record, also refuses lists that got R from an ordinary read, and cannot reach a watch cache. Not built |
| Settle all keys, as a get does | Kept. It gave the right answer, and only removes code. But conflicts again wait for a slow writer's ping, and a client 2.1 s away was refused beside constant ones. They would also fail beside [a Revoke in doubt](a-revision-passes-an-old-seal.md) |

**Open.** A failed swap keeps one of its router's 128 turns on a critical shard while the leader holds its read. An independent test sent 3,000 a second beside one writer 60 ms away:
their median was 1.4 to 2.0 s, from 9 to 16 ms, and 12% were refused in a run of 15 s. Renewals and other flows' conflicts were served. [More turns cost the renewals too much](failed-swaps-queue-for-turns.md).

**Tests.** `TestNoReadAtTheRevisionOfAHealthCheckMissesAPut` failed before in all four cases. `TestTheRevisionOfAConflictSettlesOtherKeys` failed too.

**Since then** the promise was narrowed to reads that cover the key, so both [settle only their own](../gets-by-key.md) again, with their real revision.

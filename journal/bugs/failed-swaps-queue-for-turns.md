# Failed swaps queue for turns while the leader holds their reads

**Found by** an independent test of [the read that a failed swap takes](a-narrow-reads-revision.md). **It is open.**

**How it showed.** Beside one writer 60 ms away, 3,000 failed swaps a second on the lease shard had a median of 1.4 to 2.0 s, and 12% were refused.

**Cause.** A router has 128 turns for those reads on a critical shard, and 32 more for flows that hold few. A read keeps its turn while the leader holds it for a writer's ping.
The queue is fair, so the flow that has the conflicts waits, and another tenant's failed swap does not.

**An attempt.** We gave those reads 1,024 turns, as other shards have. That broke the promise of the renewals' p99 beside a flood of stale swaps.
Three runs each, in turn, of `keyspace drill --scenario costly-hot-lease --scale 0.3 --duration 6s`, on three cores of a crowded machine:

| Turns | Stale swaps answered | Renewals' p99 |
|---|---|---|
| **128.** Kept | 31,772, 28,898, 7,701 | 76, 61, 77 ms |
| 1,024 | 54,719, 57,669, 53,888 | 157, 135, 171 ms |

| Other option | Verdict |
|---|---|
| Give the turn back after some milliseconds, under a larger bound | The router cannot tell a held read from one that waits for a core or [a full link](held-gets-take-all-turns.md). In a flood on few cores it would become the second row. Not built |
| The leader says that it holds a read | Would tell them apart, but changes the protocol. Not built |
| Failed swaps share one read, and then run again as writes | Each conflict goes through the log twice, and the shared read must meet the seals of all their keys. Not built |

**Test.** `TestHeldSwapsKeepNoOtherSwapWaiting` counts: of 360 swaps whose reads are held, 128 reach the shard, which is marked. Another tenant's must still reach it.

## The lease p99 on few cores

That known issue has other causes. The flood that gave a p99 of 103 and 112 ms is [of swaps that succeed](a-flood-becomes-regular.md), which take no turn.
`TestACostlyClientStopsNobodyElse` already plays such a flood, and marks a missed p99 there. It may never show on a large machine, and on a busy one it may show for other reasons.

Starved apiservers have no marked test. Their delay arises before a request reaches the store, so a test would have to starve real ones, and with them the tests beside it.

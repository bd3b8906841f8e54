# A read's revision did not settle a Revoke

**Fixed.** **Found by** the author of [the two phases](../revoking-in-every-shard.md), who listed it as a known issue. 22ef8551 did not have it.

**How it showed.** A Revoke timed out, and a read of another key got a revision at which the lease's key still existed. The key went later.

**Cause.** The home always decided, so every holder could be in doubt. To stay up, holders let reads pass after 3.5 s, and critical ones after 50 ms.

| Option | Verdict, by argument |
|---|---|
| Each shard commits by itself, as in 22ef8551 | No read waits, but Revokes stay partial again |
| Every holder in doubt refuses reads | An outage of the default shard stops the gets of nodes' Leases |
| The intent reserves a revision, and the deletion is dated back to it | Keeps every promise, but watches, stripes and archives all rely on a history that is only appended to. Not built |
| **The shard that can least afford doubt decides, and the others refuse** | Chosen |

**Fix.** The decider is a critical shard if one takes part, and otherwise the most important one with keys on the lease. Its commit is tied to the client like any write, so its reads never wait.
A part's fate is already durable, so it records the decision. Another shard with keys answers no linearizable read until it knows. With keys in only one shard, no read of other keys waits.
That also removed the hurried reads, by which steady Revokes starved lists in a critical shard with stripes.

**A wrong turn.** We first kept the ping after the last intent, besides the tie. A client 0.7 s away then took 3.6 s. A read of the decider makes the tie prove the same, in 2.9 s.

**Tests.** `TestARevokeIsWholeThoughItsRouterAndItsDeciderStop` found the key in all three shards without the fix. `TestTheOnlyShardWithALeasesKeysServesThoughTheRouterAndTheHomeStopInARevoke` failed too.

**Cost.** If a lease has keys in several shards and the decider stops in the middle of its Revoke, the others refuse all linearizable reads until it is back or the TTL ends. They used to refuse only those of the lease's keys.
Unless history can be dated back, no Revoke can be whole, be settled by any revision, and let such reads go on. A Revoke takes one more read. Its rate was not measured.

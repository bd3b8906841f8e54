# One get of `health` broke an ordered client for good

**Found by** an independent test of [the fix that gave such gets a fixed revision](a-narrow-reads-revision.md).

**How it showed.** A client with `clientv3/ordering` got `health` once. Every later Get and Txn failed, and one Txn was applied 7 times, since the wrapper repeats a call before it gives up.

**Cause.** The wrapper keeps the highest revision that it has seen, and no shard reaches the fixed one.

**Fix.** A get of `health` is an ordinary linearizable read, which settles every write and has its real revision. It keeps its own turns in the router.
Failed swaps had gone back already, so the reads that settled one key are removed, from the router, the frames and the leader.

On a bulk shard's port `/registry/health` must be answered during an outage too. The router now tries the read for 0.25 s, and answers with its revision, or else with 0.
A read at 0 is a new linearizable read, so it misleads nobody. An ordered client refuses that one answer, and its other calls are not harmed.
The last revision that the router had heard of, which 29af93a gives, would settle nothing.

**Cost.** One run each, on a shared machine, with a real kube-apiserver.

| Beside | Gets of `/registry/health` | The apiserver's `/readyz` |
|---|---|---|
| Eight connections whose bytes are 1.5 s late, writing 50 times a second to each of two shards, for 60 s | 0 of 300 failed their 2 s. The median was 0.84 s and the slowest 1.7 s, [from 7 ms](what-turns-cost-other-clients.md) | 0 of 60 failed. The slowest took 2.6 s |
| Revokes of leases with pods' keys, and the default shard stopped for 10 s | 50 of 50 failed on the pods' port, from none | 10 of 10 failed, as before |
| Such Revokes, and their router killed | The slowest took 3.2 s, from 7 ms | 4 of 10 failed, from none. So did 1 of 10 calls of its `/livez` |
| Such Revokes with events' keys too, and the event shard stopped for 10 s | The slowest took 19 ms | 0 of 10 failed |

A client whose pings take over 2 s can again be starved by constant health gets, as by any other get.

Nothing of Keyspace's own gets a health key. `status`, `/health`, `/readyz` and `/livez`, also at `--probes`, go by commits and beacons, or make a serializable read.
In the last three runs the pods' port passed all 90 of those HTTP probes, and no replica restarted or changed its term.

**Tests.** `TestAHealthCheckKeepsAnOrderedClientsRevisionsInOrder`, and `TestNoReadAtTheRevisionOfAHealthCheckMissesAPut`, in which the read at that revision must now succeed.
`TestProbesDoNotStarveASlowClientsOtherKeys` went with the mechanism. `TestEventShardDown` wanted a revision above 0 from the probe, and now wants 0.

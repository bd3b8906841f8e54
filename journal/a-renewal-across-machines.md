# A renewal across machines

**Question.** [At full size](where-the-time-goes.md#events-alone-98e26836) about 12 ms of a renewal lay between the router and its commit of 6, on stores that were half idle. Was that a wait of ours?

**What the run's own metrics say.** The 12 ms was a mean over all routers. Those of five machines took 13.1 to 13.5 ms for a renewal, four took 16 to 17, and three took 19 to 38. Both routers of a machine always agreed within 1 ms.
None waited in its queue, and 1% of writes were overtaken. So the differences belong to the machines. But no metric told the network from the router, so we added `keyspace_replica_write_stage_seconds`.

**Method.** Five replicas, each in a network namespace, and 28 routers in a sixth, on 20 cores of a quiet machine with real syncs. The kernel has no `netem`, so a small program passed packets between TUN devices after a fixed delay.
The load was 6,000 swaps a second for 10 s. Times are means in ms, for three runs.

| | Limit | Round trip of 2 ms | Limit | Round trip of 5 ms |
|---|--:|---|--:|---|
| Inside the router | 0 | 0.08, 0.08, 0.07 | 0 | 0.13, 0.11, 0.31 |
| To the leader and back | 2 | 2.48, 2.47, 2.47 | 5 | 5.62, 5.61, 5.59 |
| Gathering | 0 | 1.08, 1.07, 1.08 | 0 | 1.15, 1.17, 1.19 |
| Committing, with a sync of 0.45 | 2.45 | 3.34, 3.22, 3.41 | 5.45 | 6.44, 6.50, 6.48 |
| Applying and answering | 0 | 0.32, 0.25, 0.29 | 0 | 0.37, 0.40, 0.38 |
| **At the router** | **4.45** | **7.30, 7.09, 7.32** | **10.45** | **13.71, 13.79, 13.95** |
| The client's p99 | | 12.8, 14.0, 12.2 | | 20.8, 27.9, 30.7 |

The limit is two round trips and one sync. The program that delays has wake-ups of its own, which count here against the store.

**So we found no hidden wait.** A renewal takes 3 ms more than its limit, whatever the round trip and with 28 routers. The best machines' 13 ms is what round trips of about 5 ms give.
On the large cluster a serializable get, which is one round trip and nothing else, took 3.2 ms before the flood, and 7 ms in the flood of the third run. We had counted on 2.

**Wrong guesses.** We looked for routers that buffer writes, for credit that is too small for 28 routers, and for recalls. A router buffers only with over 16 writes open, and these had about five. The queue's wait was under 0.001 ms.

## What stands in the way

- **Gathering, 1.1 ms.** With two entries under way the next waits until 2 ms after the last. Half of that could be had with twice the commits, and so with nearly twice the lease shard's CPU and packets. The large cluster's limit was its packets, so we left it.
- **Wake-ups, about 1.7 ms** in all: the leader's reader, a follower's reader and its disk's goroutine, the leader's applier, and the router. Each is a sleeping thread on a virtual machine.
- **A later run at full size** had 22 ms at the router, of which 17.8 were the round trip: 8.6 to commit, 1.4 to gather, and most of the rest in the network. The 4 ms inside the router did not appear here.
  They may be pings of a gateway on busy cores. Or they are no wait at all: routers report their trips with their writes, so a stall counts once in `round_trip`, and once for each write at the router.

The same work found [why the lease leader had moved](bugs/one-routers-losses-moved-the-leader.md).

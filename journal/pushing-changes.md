# Pushing changes from stripes

## The problem

Each router long-polled the ordering leader for the frontier, once for each of its tails, and then asked each changed stripe, with one read in flight.
After both commits that is three hops where one would do, and the polls load the one leader that cannot be divided.
A job of 40,000 pods a minute was said to reach 16 apiservers over stock clientv3 at a p99 of 108 to 137 ms, where the aim is 40. We expected the polling to explain that. **It does not.**

## Where the time goes

This is `keyspace drill rig --scenario pod-job --pod-rate 6667 --duration 7s --clientv3`, on 32 cores that ran nothing else. Each row is one run. A delivery is timed from when its write was due, and so includes the get before the swap.

| Pods | Write: median; p99 | To watchers of all: p99 | The store's cores | A client machine, of 9 | Cores withheld |
|---|---|--:|--:|--:|--:|
| One group | 9.9; 21 ms | 28 ms | 8.3 | 5.1 | 0.2 |
| Three stripes, pushing | 19.7; 54 ms | 106 ms | 13.5 | 5.7 | 0.9 |

So one group meets the aim, and on stripes **the write alone misses it.** It waits, and does not compute. A get waits until all writes that its stripe has taken are ordered and run, which is two commits, and its swap takes two more.
One group needs two in all, and a commit with its gathering takes about 5 ms here. The floor for a get and a swap on stripes is a round trip and two commits, or about 11 ms.

The feed's own share is small. With 1,500 writes a second on three full cores, each second's median delivery came 5 to 9 ms after its median write, and the p99 a few ms after, but for the job's first second.
That second had a p99 of 261 ms against 80 to 105 later, so a short run's p99 is mostly its start. We did not find what the start costs.

An earlier try at these figures had 17 to 20 of the 32 cores withheld by the host, and said nothing.

## The design

- **A stripe pushes** to the tail that serves the router's feed, by the request with which a plain shard's replica already follows. It also sends a page for revisions with no event, since the merge cannot pass them otherwise.
- **One replica of the ordering group pushes the frontier,** once for all of a router's tails. With over eight routers it is a follower.
- **A quiet stripe is not followed.** After 2 s without a change the router lets it doze, and the frontier tells of its next change. Catch-up still asks for pages, since it is not waiting for news.

| Question | Chosen | Instead of |
|---|---|---|
| What bounds a slow router's memory? | A full source stops reading its connection, and the replica's writer then waits. After 1 s the router calls the read off | Credit in the request. Older replicas would ignore it, so it needed a second way during an upgrade |
| How does a followed stripe hear of a range delete, or a lease's end? It learns of those only when asked | If the merge has waited 10 ms, the router asks that replica, on the same connection, to reach the revision. If it cannot, the read moves | Starting the read again, which throws away the pages on their way, and never ends on a slow link. Or subscriptions of 25 ms, which is polling again |
| What tells a dead stripe from a failover? | After any failure the source asks for one page, as before. That read tries other replicas, and its answer decides | Judging pushes' failures, of which each new term brings one |
| Where do pages gather? | In the router, after the merge, since only merged pages wake watchers. A replica spaces its pushes by how many routers it feeds: about 4,000 a second in all | The class's 4 ms at each stripe as well, which would add to the router's |
| A flood | The same mechanism. Its entries are 4 to 40 ms apart already, so pushes are no more than the polls were | Keeping the polls for the bulk class |

No frame is new, so nothing waits for a cluster version. An older ordering group ignores the request's body and answers once, which the same loop takes.
An older stripe sends no page for a revision without events, so a new router's watches can wait 250 ms for one until the replicas are upgraded.

## What it gains

Four stripes, 16 routers with one watcher each, and 200 puts a second, on three cores of a busy machine with the data in memory. The kernel had no way to delay packets, so a hop cost almost nothing.

| | Runs | From the write's answer to its watchers: median | The ordering leader: millicores; writes to sockets and files a second | Its two followers: millicores | Routers' writes a second |
|---|--:|--:|---|--:|--:|
| Polling | 3 | 0.7 to 1.0 ms | 244 to 253; 3,500 to 4,400 | 99 to 107 | 8,100 to 11,600 |
| Pushing, the frontier from the leader | 3 | 0.8 to 1.0 | 180 to 229; 4,400 | 95 to 124 | 5,300 to 6,700 |
| From followers, as first written | 1 | **4.3** | 108; 1,200 | 232 | 5,600 |
| **From followers that hear of commits at once** | 2 | 0.7, 0.8 | **110, 130; 1,600** | 228, 265 | 5,300, 6,500 |

So the ordering leader does half the work, and routers send two fifths fewer packets. On one machine the delay is the same. On a network it should fall by a round trip, which only the model test shows.

The third row was a mistake, and was briefly on main. The leader held back the news of a commit until its next message, since "an ordering group's followers answer no reads". It now does so only with eight routers or fewer.

On the rig, in turn, three runs each:

| | Polling | Pushing |
|---|---|---|
| 150,000 Events a second on six stripes: stored and delivered | All, three times | All, three times |
| Its CPU for an event, µs | 108.5, 109.4, 109.9 | 110.0, 109.9, 108.5 |
| The pod job on three stripes with `--routers 4`, profiled: p99 to watchers, ms | 2,671, 1,130, 999 | 1,024, 791, 1,376 |
| Its ordering leader, cores. The frontier still came from it, with eight routers | 0.57, 0.70, 0.77 | 0.74, 0.78, 0.76 |

**The flood is no slower, and the pod job no quicker.** With `--routers 4` the client machines had 7.1 to 8.0 of 9 cores busy, since each router expands every change, and even the writes' p99 was 0.25 to 0.9 s.

## What is left

1. **Gets on stripes wait for other keys' writes.** That is half of a pod write's time, and so of its watch's.
2. **The ordering leader's load is the stripes' questions,** not the frontier: 0.75 cores for three stripes. Each batch of gets has its stripe's leader ask for directives, with no pause between questions, and each has the ordering group confirm its quorum.
   A report that leaves after the get has come could answer the same question. On eight bulk stripes at 600 Events a second, the stripes' replicas took 1.3 times the CPU of f84e26c8 both before and after pushing, and the ordering leader 0.8 times.
3. Stripes still report one by one, and nothing moves work from a slow machine. Neither was tried.

## Tests

The simulation's routers have their own merge, so it does not reach this code. `internal/router/stripes/model_test.go` stands for the replicas and their connections on a fake clock. It fails reads, delivers pages after their read has failed,
stops stripes and the reader, and plays the older build. Every page is compared with the history. Restripes and recoveries are left to the tests with real processes.

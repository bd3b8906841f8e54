# Who writes a watcher's socket

**Problem.** A router spent 0.64 of 640632b's CPU on a byte for pod watchers, and the target was half. The measure is `BenchmarkPodWatchers`: 250 MB/s to 3 wide and 30,000 narrow watchers on 8 connections.

Go's own profile had put the scheduler at 9%. `perf`, which sees the kernel, showed otherwise:

| Share of bf0414c's CPU | |
|--:|---|
| 27% | Waking and parking threads. Each page started a goroutine for each connection, and each write woke the runtime's monitor, which alone took 8% |
| 16% | The writes themselves |
| 14% | Unpacking |
| 10% | The index: 14 µs a key, all of it cache misses on the way down one treap |
| 6% | Copying into frames |

**Floor.** Reading the feed, unpacking each value once, and the kernel's sending are now 46% of the profile. So the router is at about twice its floor. The rest is flat: cold streams 15%, parking 12%, copying 7%, and the collector.

## What was changed

| Change | Why this way |
|---|---|
| The feed's goroutine claims each connection and writes it, for up to 1.5 ms | One queue of connections with a goroutine of its own would still cost a wake-up for each page, and would put every reply behind one thread |
| Client sockets make their system calls without telling the scheduler (`quick`, which links already had) | It also gives a write that never waits, under TLS too, which the first change needs |
| The index files names by a beginning that all their keys share, with a treap for each | A key costs one lookup for each length of prefix that is watched. The treap's code stayed, and serves ranges that share nothing |
| A lookup in the literals' code yields two symbols where they fit 12 bits | The format is unchanged. Unpacking a pod went from 8.1, 14.6 and 8.5 µs to 6.9, 4.9 and 6.1, and an event from 1.0, 1.5 and 1.0 to 0.9, 0.6 and 0.7 |
| Pages from 2 KiB are used again, not only those from 64 | Not measured apart |

Core-seconds a GB, on 16 cores of a machine whose other 16 were busy. That alone moves a figure by half, so only neighbours in time compare.

| | Runs |
|---|---|
| bf0414c; now | 3.56, 3.00; 1.93, 1.91 |
| In the same minutes: without writing from the feed; with ordinary system calls, in links too; with those for writes over 32 KiB. The first two also lack the quicker unpacking | 2.44; 3.01; 2.26 |
| 640632b; now, in turn | 4.40, 4.36, 4.04; 2.05, 2.19, 1.38. That is **0.47, 0.50 and 0.34** |
| Delivery p99 in those runs, ms | 22, 19, 11; 22, 20, 13 |

## Keeping the feed from waiting

Work on the feed's goroutine holds up every watcher of the shard. The first version had two holes, both found by reading.

- A turn can create a watch, which waits at the hub's turnstile behind any crowd, or can send notices to a million watches. A hurried turn now declines if it has a request or 1,024 watches, and the connection's own goroutine takes over.
  The first fix marked such a connection for good, and missed the turnstile.
- Unpacking and indexing a flood took 1.7 µs an event on that goroutine, which bounds one watcher at about 600,000/s. Writing too would lower that by a third, to save one wake-up. So pages of 128 events or more are left to others.

## Routers on the stores: no gain to be seen

A wake-up is dear on an idle core and cheap on a busy one. With `--layout stores` the cores are all busy, and the pod routers took 1.2 cores at half size where they had taken 1.3.
Events stored were 43,000, 55,000 and 50,000 against 42,000, 51,000 and 56,000 (`--store-cores 3`, on a shared machine). There a pod router's time is the kernel's sending (25%, through a bridge and two queues), packing (15%) and unpacking (10%).
Serving feeds is 2 to 9% of a replica, so we left that alone.

**A doubt.** In those runs pod writes had a p99 of 29 to 101 ms with the new sockets, median 57 of 17 runs, and 40 to 57 in three of bf0414c and 34 to 46 in four with ordinary system calls. Other runs of bf0414c had 79 to 161, on a busier machine.
In the one run that we took apart, the whole tail was one second, in which both routers collected garbage. The pacer made no cut. We could not tell on that machine whether a collection hurts more while the monitor sleeps.
Announcing writes over 32 KiB costs a sixth more CPU in the benchmark, and showed no gain here: 87, 56 and 56 ms against 105, 44 and 68, in turn, with two cores a store.

# Getting a flood to its watcher across machines

## The problem

On three 8-core machines the drill failed: 138,678 events/s were stored, 67,461 were delivered, and the watcher ended 36 s behind.
We had blamed the feed's one uncompressed poll. Before changing it we measured the network, which we should have done the first time.

| Between two of the machines | One TCP connection | Four or eight |
|---|---|---|
| Slowest pair | 34 MB/s | |
| Usual | 52 to 68 | 103 to 142 |
| Fastest | 163 to 175 | 274 |

`ss` showed a standing queue (a round trip of 15 ms against a least of 3) and no window limit, so these are the paths' own rates.
An event is 800 bytes on the wire, and the flood 120 MB/s. The leader had to take that in, send it twice to followers at 52 MB/s each,
and send it once more, whole, to a router. No pipelining could have made that fit.

## Steps

Each row is one run of the full-size drill, with a flood of 20 or 25 s. The generator is a fourth machine, and has the event routers.

| Step | Stored/s | Write p99 | Delivery p99 | What limited it |
|---|---|---|---|---|
| Pages streamed (9ffd3f2), nothing compressed | 100,000 | 3,015 ms | 14 s | The network |
| Writes and the feed packed with S2 (066c3c5) | 124,000 | 1,032 ms | 13 s | The leader's sending: two logs and a feed |
| Packed with zstd, the log too (fc604e3) | 115,000 | 954 ms | 1,024 ms | The same, and the generator's machine |
| The feed from a follower (04d8280) | 133,000 and 131,000 | 836 and 782 ms | 1,114 and 967 ms | The generator's machine, 85% busy with all six routers |
| The lease and main routers moved to the stores' machines | 150,000 | 132 ms | 471 ms | zstd took 70% of a core for the feed, in one goroutine |
| S2 and then Huffman coding in place of zstd, two runs | 150,000 | 72 and 249 ms | 285 and 428 ms | Stalls of the network; see below |

Between the last two rows the leader's window learned to hold writes to a mean of 9 ms, and stored events fell to 79,000 and 42,000 a second with
everything half idle. A trace of the window showed it closing from 20 MB to 1 MB while the latency stayed at 8 ms. It did the same on one machine, whenever two
snapshots slowed the syncs. We applied the rule only while a router refused three writes in four (f4fabe3). That was a wrong fix: the rule's own refusals could then keep it on.
It was removed (7dee88e).

## Options

**Compression.** Pages of 200 of the drill's events, on one core of a busy machine. The test machines take about twice as long.

| | Bytes for an event | To pack | To unpack |
|---|---|---|---|
| None | 799 | | |
| S2 | 346 | 0.6 µs | 0.2 µs |
| S2 at its better level | 344 | 1.5 µs | 0.2 µs |
| zstd at its fastest (fc604e3) | 236 | 2.7 µs | 0.5 µs |
| **S2, then Huffman coding** | 273 | 1.0 µs | not timed |

A quarter of an event is random text, which S2 cannot shrink and an entropy coder can. That also takes a fifth off log entries, which are S2 already.
Packing is done by the link, on whole writes, so one mechanism serves writes, feeds, catch-up and Raft, and nothing on disk changes. It is off
between processes on one machine.

**Sending routers the log's own compressed bytes** was not built. An entry holds requests, and only applying it says which succeeded, at what revision, and what they replaced.

**Streaming.** A poll for each page left the replica, the network and the router idle in turn. Now a poll lasts 250 ms and gets a page whenever there is one.
It still ends by itself, so a router that has gone or moved needs no message. We did not measure streaming without the other changes on one path.

**Which replica feeds.** Across machines a follower, since the feed is a third of what the leader would send. On one machine the leader: with a follower, two of its
stalled syncs each held deliveries up for 110 ms. The choice moves on when a stream ends behind the leader's beacon before last.

**Four TCP connections for each Raft link and feed**, as a throw-away patch: write p99 111 and 197 ms, delivery 232 and 303, against 72 to 249 and 285 to 428 with one. No clear gain, so it was dropped.

**Routers on the stores' machines.** Then the flood crosses the network uncompressed twice, since etcd's clients do not compress: 140 MB/s of requests and 120 MB/s to the watcher, the latter
on one connection. That stored 83,000/s and broke the lease promise (307 ms), before sockets were paced. We run the event routers beside the clients, and say so.

## What is left

About every ten seconds of a flood, something stops one machine's traffic for 45 to 120 ms. A probe on each machine saw it in plain TCP pings, while no
core and no sync was ever 40 ms late. It saw none in 55 s of idleness, and some while a finished run's files were deleted. We think that one thread of the host serves a machine's network,
disk and returned memory, but cannot see the host. Each stall queues a tenth of a second of flood behind a path with a quarter to spare, so a p99 of 50 ms is out of reach there.

Pacing the sockets turns such a stall into a cut of the rate, and then some events are refused. Without it all were stored, but the lease p99 was 43 ms instead of 17.

# The packets and bytes between a gateway and its nodes

## The problem

At full size a gateway sent 4.4 packets for each Event, and 42 MB a second where Events alone took 16. Its tunnel had one thread, which was nearly full.

## What they were

From `tcpdump` on loopback, with real client-go, for each Event or renewal:

| Packet | Before | Now | Floor | Why |
|---|--:|--:|--:|---|
| In: the head, then the body | 2 | 2 | 2 | Go's client writes them apart |
| In: WINDOW_UPDATE | 0.15 | 0.15 | 0.15 | One for each 4 KB of answers |
| In: the acknowledgement of the answer | 0.9 | 0.9 | 0.9 | The node has nothing to send with it |
| Out: the answer | 1 of 828 B | 1 of 780 B | 1 of about 740 B | One TLS record. It has the whole object, as an apiserver's has |
| Out: acknowledgements, if the answer takes under 40 ms | 1.2 | 1.2 | 0.15 | See below |
| Out: those, if it takes longer, as at full size | 1.8 to 2 | 1 to 1.2 | 1.15 | Linux waits 40 ms at most |

The rest of the 4.4 were the routers' packets to the stores, and these:

| For a gateway with 5,000 nodes | Before | Now |
|---|---|---|
| Bookmarks of 250,000 served watches | 4,200 packets a second, and as many acknowledgements | Two for each connection in a minute, by design. With 300 nodes, small packets outwards fell from 321 a second to 95 |
| An EndpointSlice of 100 endpoints, to one node | 12.7 KB. With 0.4 changes a second, that is the 26 MB | About 4.6 KB |
| A pod's status | Three whole pods of 9 KB: the GET's, the PATCH's and the watch's. The GET's answer took up to three packets | The same bytes. The parts of such an answer now wait for each other, which we did not count again |

The gateway pings no node, and a node pings only after a silence.

## The changes

**One acknowledgement.** After a slow answer, Linux takes the connection for one that only receives, and acknowledges each packet at once. `TCP_QUICKACK` off, at each request, prevents that.
A request that takes 60 ms got 2.8 packets from the gateway, and now gets 2.0. On a link of 8,000 packets a second, 1,280 Events were stored a second before all changes here, and 1,430 after.

**Bookmarks fall due together,** at two moments of each minute that follow from the caller's name, and wait 50 ms for each other. A watch's first comes after 30 to 60 s, so none is later than before.

**Gzip, once for all watchers.** client-go's transport asks for gzip and unpacks it, in watches too. Each event is a whole gzip member, so a watch can begin or end between any two, and no watcher has a compressor.
Go's reader keeps a member's last bytes until the next member begins, unless a flush comes before the last block. Some other libraries refuse a second member, so only kubelet and kube-proxy get this.
The head must announce it, so a watch is gzipped only if a feed takes it over at once. Those of a feed's first tenth of a second stay plain until they are renewed. Unpacking costs a node about 80 µs, which matters only to a drill with thousands on a machine.

**Header names** come from HPACK's static table: 48 bytes of each answer. A table for each connection would save about 40 more, and cost memory and cache.

## Not built

- **No acknowledgement at all.** When a read empties a socket that had two small packets, Linux acknowledges them, whatever the options say. That was 6.5% of the gateway's CPU.
  Peeking, and taking the bytes only after the answer, would avoid it, for up to three more system calls. It gains nothing once an answer takes 40 ms, which is just when packets are dear.
- **An event as a difference from the last.** Deflate sees 32 KB back, so it would help only while one slice changes twice in three events, and every watcher would have to have had the same ones.
- **A shorter answer.** The recorder reads only the name, the version, the count and the first time. But the gateway answers as an apiserver would.

## Where a direct Event's CPU goes

One core served 2,500 nodes and 4,000 Events a second on a busy machine, with half of it in use. By `perf`:

| Part | Share |
|---|--:|
| Writing the answer's socket, which on loopback includes the receiver's TCP | 14% |
| Reading the socket, with its acknowledgement | 10% |
| TLS, both ways | 10% |
| Parsing frames and headers | 7% |
| Sorting the request | 7% |
| Making the object | 9% |
| Calls to the router, both ways | 12% |
| Go's scheduler, and waiting for sockets | about 12% |

No function has over 6% by itself. A profile from the full-size run has the same shape, with a quarter in system calls. So there is no next bottleneck to remove, only cold caches: each request touches a connection that was last used 0.4 s before.

## Figures

A quiet machine with 32 AMD EPYC cores, three runs of each build in turn, with [the trial's script](trials/link.patch). Only the gateway differs. For fan-out, 1,000 nodes watch a slice of 12.1 KB with random UIDs, and 200 renewals a second are forwarded.

| | b198b54d | Now | Limit |
|---|--:|--:|---|
| Bytes for one event at one node, with all headers | 12,525 to 12,577 | 4,731 to 4,750 | About 2,500, by estimate: the random part of 100 endpoints |
| The gateway's CPU for it, net of the run with no changes | 28 to 30 µs | 22 to 23 µs | About 16 µs: 11 for the write, and 5 for reading the WINDOW_UPDATE. The aim of 20 is missed |
| The node's CPU for it | 70 to 73 µs | 140 to 147 µs | |
| The lease p99 meanwhile, with all nodes on seven cores | 32 to 57 ms | 30 to 56 ms | 9 to 26 ms with no changes |
| On a full link of 300 Mbit/s: events a second | 2,940 to 2,948 | 8,348 to 8,372 | The link is full in both |
| The lease p99 there | 22 to 27 ms | 22, 23 and 62 ms | |
| 5,000 nodes and 12,500 Events a second: the gateway's cores | 1.2 to 1.3 | **1.4 to 1.5** | |
| The lease p99 there | 13 to 14 ms | 12 to 15 ms | |

**A direct Event has become about 12 µs dearer.** The link adds two locks and a system call to each, and a `TCP_INFO` to every fourth, which we had put at 3 µs. The newer build also has other changes on that path, and we have not divided the cost among them.

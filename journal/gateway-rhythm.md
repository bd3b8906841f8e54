# Reading renewals first

## The problem

With one core for 15,000 nodes that ignore Retry-After, the lease p99 was 332 ms, and only 791 Events a second were stored. A renewal shares its connection with the node's Events, and nothing shows that it is there until the socket is read.
So it waited behind thousands of sockets. The only cure had been to keep every round short, by taking seats away, and the core then spent its time on refusals.

## Options

| Option | Verdict |
|---|---|
| Keep rounds under 4 ms | What we had. It takes seconds to act, and trades Events for refusals |
| Tell a renewal by the length of its TLS record | Not built. That needs the read, which is the cost |
| A port for Leases | Not built. A kubelet has one address |
| **Expect each renewal** | Chosen |

A node renews at even intervals. From a sixteenth of an interval before the next is due until it has come, the socket is also in a second kernel queue, which a loop asks after every 32 turns.
So about one socket in sixteen is hurried. That costs a timer and two system calls for each renewal. A connection's first renewal is not hurried, nor is one that comes early.

## What each change gains

One run each, with `--direct events,leases --impatient`. The small runs have 3,000 nodes and a quarter of a core of a busy machine. The large ones have 15,000 nodes, one core of a quiet one, and 12 s of flood, or 20 in the first row.

| | Small: stored/s | Lease p99 | Large: stored/s | Lease p99 |
|---|--:|--:|--:|--:|
| Before | 1,077 | 210 ms | 791 | 332 ms |
| Hurried sockets | 1,023 | 95 ms | | |
| That, with refusals held at a lag of 4 ms, and seats taken at 12 | | | 1,886 | 95 ms |
| Hurried sockets, and idle loops wait in Go's poller | 739 | 96 ms | | |
| That, with 8 and 24 ms | 2,393 | 116 ms | | |
| **That, with 8 and 16 ms** | | | 7,059 | 85 ms |

- Seats had been taken at 4 ms, and refusals held at 12. Once rounds may be long, the other order is better: a held refusal frees the core for an Event that is stored.
- The third row used only 0.7 of its core. We think that is because a loop which waits in `epoll_wait` keeps its thread's turn until Go's monitor takes it. With the wait in Go's poller the core was full, but the thresholds changed too, and the small run shows no gain.
- The first version of that wait could miss a wake-up, which a package test showed on busy cores. The last row still had that fault.
- In the last row the flood's first second had a p99 of 283 ms, and the last seven 26 to 35. The quiet namespace's p99 was 256 ms.

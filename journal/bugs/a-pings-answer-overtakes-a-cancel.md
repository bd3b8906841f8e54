# With Node's gRPC, a canceled put landed after a read had missed it

**Found by** an independent reading of other gRPC libraries, and then shown with `@grpc/grpc-js`.

**Cause.** [Settling](../exactly-once-and-settled-writes.md) rests on one fact: a client that has given up says so ahead of its answer to a later ping.
HTTP/2 does not promise that. It even advises sending a ping's answer first, and Node does. In ten of ten tries with a busy event loop it wrote the answer and then the reset.
In one packet that does no harm, since a router handles a whole read before it wakes anyone. With the two frames 5 ms apart, the router sent the put in between.

| Option | Verdict |
|---|---|
| Limit the promise to grpc-go | A note is no fix |
| Wait some milliseconds after each answer | A lost packet can part the two frames by any time |
| Send two pings together | Both answers overtake the reset |
| Ping every client twice | kube-apiserver would pay a round trip for nothing |
| **Ping twice in a row, unless the library is known to keep the order** | Built |

The second ping leaves when the first one's answer has come. By then the client has written that answer, and with it whatever it had queued, so the second answer follows the reset.
The sighting counts from the first ping, because a call that is given up between the two may be reset after both answers.

The whole change is in `rpc`. To everything above it, such a client is one whose round trip is twice as long, so the time for which reads wait for it adapts by itself.
It also mends the lower bound on a deadline, which assumed that a request behind a ping's answer was made after that ping.

**Who is known.** A `user-agent` that names grpc-go, also after a program's own name, and our own client. One call from anything else marks the connection for good.
Our client sent no user agent. We gave it one, because trusting a missing header would have trusted every hand-made client. So a gateway of the previous release is pinged twice until it is upgraded.

**Result.** A relay delayed each way by 120 ms, and put 5 ms between a ping's answer and the next frame.

| Client | Missed by a read | Landed afterwards, before | With the fix |
|---|---|---|---|
| `@grpc/grpc-js`, canceled | 10 | 5 | 0 |
| Python's grpcio 1.51, canceled or timed out | 11 or 12 | 0 | 0 |

The second row proves little. gRPC's C core writes from threads of its own, so its reset had always left before the ping came. It is pinged twice all the same.

**Cost.** A Go client gets the same pings as before, and each call pays one more comparison of a short string. Any other waits two round trips wherever it waited for one, and counts as distant at half the distance.
These are the means of four puts beside a linearizable reader that never rests for long, in one run on three busy cores. One client sent both user agents, and no put failed.

| Added delay | As grpc-go | As Node |
|---|--:|--:|
| None | 4 ms | 8 ms |
| 100 ms | 256 ms | 406 ms |
| 550 ms | 2.0 s | 2.8 s |

**What it cannot cover.** A library that reports a cancellation, and then answers two pings in turn before it queues the reset. We know of none.

**Tests.** `TestAReadSettlesAPutWhoseCancelFollowsAPingsAnswer` puts real frames in Node's order, on a plain and a striped shard. Both failed before.
`TestAnotherLibraryIsSeenOnlyAfterASecondPing` and `TestGoClientsAreKnownAndPingedOnce` pin the two kinds of probe.

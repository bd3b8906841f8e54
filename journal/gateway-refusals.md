# What a refusal costs the gateway

## The problem

15,000 nodes that offer 37,500 Events a second, and do not wait out Retry-After, leave the gateway 34,000 refusals a second. It shares 14 cores with an apiserver
that needs ten of them. The first gateway was net/http with a ReverseProxy.

## The floor

client-go writes a request's headers and its body apart, so a refusal takes two wake-ups, up to four reads and one write. In the profile below those system calls
took 22 µs for each request. Nothing above the socket can save that.

## Options

Each figure is one run of `keyspace-gateway drill --nodes 2000 --events 8000 --impatient` on four cores of a very busy machine, so it is only indicative. It is the whole process's use
over ten seconds, divided by all its requests, of which 95% were refusals.

| Server | CPU | Garbage | Heap at which it collected |
|---|--:|--:|--:|
| net/http, with each Event read and offered to the queue | 128 µs | 6.7 KB | 374 MB |
| Package `h2`, which asks the queue's bars on the goroutine that reads | 67 µs | 2.3 KB | 247 MB |

The reading goroutines took 40 µs of the 67. The rest is the forwarded requests, the collector and the scheduler. The second run also forwarded three times as many Events.

`wire/rpc` already serves HTTP/2 from frames, but its streams are gRPC's messages, with fixed headers. `h2` leaves parsing and checking to x/net's Framer, and serves an ordinary `http.Handler`,
so HTTP/1.1 and HTTP/2 share all that is above it. The Framer's list of header fields is most of a refusal's garbage. A list of our own would save that, and cost us the Framer's defences, so it was not tried.

Two small choices, not measured by themselves: a 429 has no body, so it is one frame, and it waits for the end of the request's body, since Go's client otherwise resets the stream.

## When refusing is too much

We gave a gateway one core, and 15,000 nodes that ignore Retry-After. It refused 10,000 Events a second, stored 586, and its lease p99 was 1.5 s: every node had an Event in its socket, and a Lease waited unread behind them all.
The seconds before that had a p99 of 77 to 183 ms. The nodes were then still waiting in the gate's queue, where they cost nothing. A node sends its next Event only after an answer, so a late refusal slows it down whatever it thinks of Retry-After.

The gateway now holds refusals for a random time, which grows up to 6 s while sockets wait over 12 ms. It holds one for each connection, so that a client which does not wait for answers keeps streams for its Leases.
With a quarter of a core for 4,000 such nodes, one run each on a busy machine:

| | Stored/s | Lease p99 | In the flood's last five seconds |
|---|--:|--:|--:|
| Refusals at once | 348 | 1,688 ms | 1,090 to 1,950 ms |
| Held | 804 | 362 ms | 77 to 94 ms |

It takes about two seconds to act. HTTP/1.1 refusals are not held.

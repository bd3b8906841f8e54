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

## What is left

Nodes that do wait send only about 5,000 refused requests a second. The gateway then spends most of its 2.5 cores on the 5,300 that it forwards, through net/http's client.
A watch keeps two goroutines, and 15,000 nodes keep 650 MB of heap, which one collection takes over two seconds of CPU to visit. A client on frames, which relays a watch with no goroutine, would cut both.

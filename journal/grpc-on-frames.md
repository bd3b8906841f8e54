# gRPC directly on HTTP/2 frames

**Problem.** A router must take 150,000 events/s and refuse ten times that. Probes made before any code put grpc-go at
15 to 35 µs of CPU for an empty call. In the first full drill, the routers spent 10 cores on refusing 150,000 calls/s.
The load generator had the same problem: grpc-go's client cost more than the store it was measuring.

Both servers were built behind one API of raw bytes, so the router's code is the same for either.

- **grpc-go, tuned** (20792ba, in use until ba1b727): a raw codec, stream workers, static windows.
- **Frames** (ba1b727): our own framing and flow control, with `x/net`'s HPACK. The drill's client shares them.

## Figures

A 700-byte request and a 40-byte reply, server on 4 threads with `GOGC=400`, client in another process. One 2 s run each, on
a shared machine at a load of 7.

| | grpc-go | Frames |
|---|---|---|
| Our client, 2,048 in flight, answered at once | 97,000/s at 41 µs | 821,000/s at 3.1 µs |
| The same, answered one by one from another goroutine | 99,000/s at 40 µs | 396,000/s at 7.3 µs |
| grpc-go's client, 512 in flight, answered from another goroutine | 80,000/s at 42 µs | 85,000/s at 12 µs |
| 150,000/s offered on 16 connections | fell behind: 46,000/s | all, at 14 µs |
| Heap and stack of an idle connection (10,000 open) | 18.1 KB | 8.4 KB |
| The same for an idle stream | 9.8 KB | 5.3 KB |
| The client's own CPU for a call | 63 to 67 µs | 6 to 7 µs |

The aim was 2 to 3 µs, and that holds only when calls are answered in batches. When replies trickle, the cost is system
calls and waking threads, which no parser avoids. This machine is also slower than the one of the first probes: the tuned
grpc-go cost 41 µs here, not 15.

Through the whole cluster, on a quiet machine: compare-and-swaps of 256 bytes on one shard, 8,192 in flight, three runs each.

| | Stored/s | p99 | CPU for a write, all processes |
|---|---|---|---|
| grpc-go (6aec8b3) | 171,000 to 199,000 | 82 to 106 ms | 70 to 83 µs |
| Frames (14e6e66, a few commits later) | 270,000 to 291,000 | 35 to 37 ms | 34 to 36 µs |

Frames won, and grpc-go's server was removed. grpc-go remains as the peer in tests, at both ends. It was also
tried once against nghttp2, through Node.js, with padding, a tiny header table and 30 KB of headers.

## Choices inside it

- **No `http2.Framer` for reading.** It copies each payload and allocates each HEADERS frame. A frame header is nine bytes,
  so frames are handled in the read buffer. Tests write with the Framer, and the fuzzers parse all our output with it.
- **A writer that exists only while there is output**, and a large read buffer that is lent for 200 ms at a time. Those
  two are why an idle connection is small. The loan ends by a read deadline, which works under TLS too.
- **No writing from the replier's goroutine.** It would save one wake-up for a lone client. But one goroutine answers all
  of a shard's writes, and it would then make a system call for each connection, and block on a client that does not read.
- **The connection's window is given back at once.** Holding it until a call is answered would bound memory neatly, and
  deadlock: a hundred interleaved 1 MB puts fill it with halves of messages. A budget in bytes does the job instead.
- **One budget for the server, with equal shares once it is spent.** A limit for each connection would have to be large
  for kube-apiserver's lists and small for 60,000 agents.
- **Any ping rate that does no harm is allowed.** etcd's rule of one in 5 s was not copied, since grpc-go's clients
  ping once for each round trip while they receive. A thousand frames in a second that bring no work end the connection.
- **Encoded header fields are remembered** until the HPACK table changes (9d5e06f). Table look-ups had been 17% of the
  CPU of a batched call, both ends together.

## Mistakes

- The first budget had one threshold. A test with a client that never reads showed it hovering just under the limit:
  each new call was admitted, ran, and lost its reply, which freed enough for the next. Every write became "unknown" where
  it should have been refused. Replies are now dropped only at twice the limit at which calls are refused.
- The budget first left out frames that were encoded and waiting for the socket: up to 2 MB on every connection. Found by
  rereading, not by a test. They count now, and a connection that is over its share may have only 32 KB of them.
- A dropped reply was going to be an `ENHANCE_YOUR_CALM` reset. grpc-go reports that as `ResourceExhausted`, which to an
  etcd client means "not applied". It is `Unavailable`.

## Not done

The open-files limit here is 20,000, so one process was measured with 10,000 connections, not 60,000.
HTTP/1 and gRPC share a TLS port by preferring `http/1.1` in ALPN. gRPC clients offer only `h2`; a proxy that offers both
and then expects gRPC would get HTTP/1.

# Speak etcd's API, and pay for gRPC once

**Problem.** kube-apiserver has one storage back end, and it speaks etcd v3. A store with a better API of its own
would have no users.

**Options.**

| Option | Verdict |
|---|---|
| An API of our own and a patched apiserver | Every operator would have to run a fork |
| Fork etcd and shard it | Its costs are in its structure: one loop for ticks and disk writes, a B+tree file under the state, three sets of watchers. It peaked at 15,100 to 20,500 compare-and-swaps/s on three 8-core machines |
| etcd's gRPC API on every replica | gRPC is the largest cost of a write, and the leader is the one process that cannot be scaled out |
| **etcd's API on stateless routers, with our own framed protocol behind them** | Chosen |

**Numbers.** Server CPU for an empty unary call, from a throw-away probe: grpc-go as it comes 35 µs, tuned 15 µs,
straight on an HTTP/2 framer 5 µs. At 150,000 writes/s even the tuned figure is over two cores, which is too much
to put beside the leader's single apply thread.

**What follows from it.** A request's protobuf bytes go into the log untouched, and the reply is built in wire
format, so no process unmarshals a write into structs. Client streams end at routers, so a leader change
disconnects nobody. The price is one more hop for a lone client, and that revisions are per shard: the unified
port has to refuse what would need one order across shards.

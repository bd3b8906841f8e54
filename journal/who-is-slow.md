# Showing who is slow, and why

## The problem

In an incident an operator had only `keyspace top`. It keeps no history, and does not say where a request's time went.
A log of every slow request is no answer either. In a flood nearly all of 150,000 requests a second are slow.

## Which requests to log

| Option | Result |
|---|---|
| Every one over a limit, as etcd does | The log becomes a second flood, on the disk that the leases need |
| The first few of each second | They are nearly always the flood's own. The operator wants to know whether a quiet tenant suffers |
| The slowest of each second | It shows the worst case, which again belongs to the flood |
| **The slowest, and one of a tenant that is drawn evenly** | Each tenant with a slow request has the same chance, whether it had one or thousands |

Only the last was built. The draw keeps the request whose tenant has the highest hash, and the hash changes each second. So it needs no table of tenants, and a losing request costs one hash and no lock.
Each shard and level draws by itself, so a slow renewal is never crowded out by Events.

## Which stages to time

A stamp at each stage would need the replica to send its times back in every answer. The router instead times what it can see: how long the request waited there, and how long its last attempt took at the shard.
The line adds the shard's own word for what limits it, which `top` already had.

## Metrics of tenants

Counters by tenant would keep a series for every namespace that was ever heavy. The metrics are gauges of the last second for the ten heaviest, taken from `top`'s sample. A tenant that falls out of the ten loses its series.
The price is that metrics now name namespaces, which the manual says.

## Tracing

otelgrpc's handler needs grpc-go's server and a context for each call, and a router has neither. A router instead makes the span after it has answered, from the two times that the log uses. With tracing off, a request pays two tests of a pointer or a flag, and allocates nothing.
The price is that the replica has no span of its own: `at_shard` covers the network, the commit and the disk together.

The settings could have gone in the cluster file. They are flags of `host` and `up`, since a collector's address belongs to a machine, and since those who come from etcd have those flags already.
The libraries add 0.5 ms and 121 KB to the start of each process, by `GODEBUG=inittrace=1`.

# Auditing direct writes

## The problem

A policy that logs the nodes' Events or Leases had the gateway forward them, and any policy at all did so without `--direct-unaudited`. Forwarding stores about a tenth of a flood.

## How much of the library

| Option | Verdict |
|---|---|
| Its filter, `WithAudit` | It needs an `http.Request`, a context and a goroutine for each write, which the gateway has shed. It also encodes the request's object at every level |
| Our own file and webhook | Quicker, but each mode, rotation and truncation would be ours to keep the same |
| **Its flags, policy and backends, with records that we fill in** | Chosen |

The gateway's program grew from 82 to 97 MB, since the flags' package imports the whole generic apiserver. `keyspace` links none of it.

Only an apiserver knows two things in a record. The authorizers' reason comes from the review that the gateway makes every 20 s, and a token's UID and extras from the one that it makes of each token.

With a backend, the gateway goes by its copy of the policy, as each apiserver goes by its own. Where the copy logs nothing, it still tests that the apiservers' does not either. It does not test that their level is no higher.

## One log for each request

An apiserver writes `RequestReceived` before it does anything. The gateway may find only from the store's answer that it cannot make a write, and forwarding it then would log that stage twice.

| Option | Verdict |
|---|---|
| Write both records after the store has answered | Right for the mode `batch`, and used there. In the others, a crash would leave a stored write with no record, and a strict log could not fail the request |
| Forward with the same audit ID, as an aggregator does | The simplest, but the first stage is in two logs |
| Read before each write | It doubles the store's calls, and a race remains |
| **Log as late as the mode allows, and never forward after that** | Chosen |

The first record is written just before the first swap. By then every doubt about the request's shape has been settled, so nearly all forwarding comes earlier.
The commonest later surprise is a create whose name exists, after a lost answer. The gateway now words that 409 itself. For the rest it answers 429 with `Retry-After: 0`, logs that, and forwards the node's next such request.
client-go repeats it at once. The two requests have two IDs, and each is whole in one log.

A write that has waited for a slow log is cleared again before its swap. Otherwise it could pass a revoked role, or use a key that was given up, minutes later.

## Renewals in a flood

A request's steps may not wait, and a backend may. Events' records go through a queue to half as many goroutines as there are cores. Each passes up to 128 to the backends at once, which for a blocking webhook is one POST.
A renewal's record gets a goroutine of its own. So at the file's lock it waits for at most one record of each of those, and not for thousands.

The backends log each record that they lose. A tester with a full disk saw three lines for each, so all that Kubernetes' libraries log is now limited to a line a second.

## Measured

On a quiet machine of 32 cores, at 229fc0a6, a drill with `--direct events,leases` and one without ran side by side, each on 16 cores. In each, the gateway and the apiserver shared 4.
The audit log was a file in the mode `blocking`, with both stages. No promise was broken.

```sh
taskset -c 8-14 keyspace-gateway drill --nodes 3000 --events 40000 --flood 12s --recovery 10s --watch-events=false \
  --store-cpus 0-3 --apiserver-cpus 4-7 --gateway-cpus 4-7 --probe-cpus 15 --audit Metadata --encrypt kms --direct events,leases
```

| Audit | Encryption | Runs | Direct, Events/s | Forwarded | Ratio | Gateway's CPU for each | Lease p99, direct | Forwarded | Quiet p99, direct |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None | None | 1 | 32,900 | 1,300 | 25 | 88 µs | 72 ms | 43 ms | 87 ms |
| None | KMS v2 | 1 | 30,700 | 1,310 | 23 | 101 µs | 68 ms | 42 ms | 78 ms |
| Metadata | KMS v2 | 3 | 17,400–21,000 | 1,050–1,110 | 17–19 | 147–173 µs | 45–59 ms | 49–79 ms | 162–237 ms |
| RequestResponse | KMS v2 | 1 | 15,000 | 1,080 | 14 | 193 µs | 44 ms | 50 ms | 251 ms |

**The limit is the gateway's CPU.** It used 2.9 to 3.1 of the 3.5 cores that the apiserver left. At 147 µs each, those 3.5 would store 23,800 a second. In the first two rows the nodes were nearly out of cores too.

A profile at `RequestResponse`, on busy cores, divides the gateway's time thus:

| | Share |
|---|--:|
| The library's encoder of records, which is `encoding/json`. Over a third of that is checking and copying the objects' JSON again | 23% |
| Our decoding and encoding of the objects, and the rest of the record | 14% |
| One `write` for each record | 6% |
| Encryption | 6% |
| What a write costs with neither | about half |

**What stands in the way** is the library's backend, at about 24 µs for each record of `Metadata`, ours included. An encoder of our own, and one `write` for many records, might bring that to a few µs. We kept the library's, so that the log's format is Kubernetes' by construction.
A policy that omits `RequestReceived` has half as many records. We did not time that, nor a webhook.

### The quiet tenant

With audit, its p99 is 162 to 251 ms, where the aim is 100. Our guess is the queue of records, which is first come first served and takes no seats away. We tried two changes, on a machine that was **not quiet**, with 1,000 nodes,
`RequestResponse` and KMS v2, and the gateway saturated on one core.

| | Runs | Events/s | Lease p99 | Quiet p99 |
|---|--:|--:|--:|--:|
| With no audit or encryption | 2 | 9,600–10,000 | 156–219 ms | 177–281 ms |
| As it is | 3 | 4,100–6,800 | 117–180 ms | 161–208 ms |
| The queue's wait takes seats away | 3 | 5,100–5,900 | 161–175 ms | 184–238 ms |
| That, and a worker yields after 8 records | 3 | 3,000–5,900 | 63–133 ms | 139–504 ms |

The first change gained nothing there. The second may halve the lease p99, but the runs differ too much to say. Both are in [a patch](trials/audit-queue-lag.patch), which needs the four-core drill on a quiet machine.

## Tests

`TestDirectIsAuditedAndEncrypted` plays 1,200 generated requests straight to real apiservers and again through the gateway, under a policy with each level, `omitStages` and `omitManagedFields`. It compares the records, and counts them.
They were the same at the first run that got as far as comparing. What we had wrong was the apiserver: 1.34 logs nothing for a `timeout` that it cannot parse, and loses the last record of a patch that is not JSON.

A slow request's record has its total time, as an apiserver's does, but not the parts.

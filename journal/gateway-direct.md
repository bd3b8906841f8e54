# Writing Events and Leases without an apiserver

## The problem

With 15,000 nodes that offer 37,500 Events/s, an apiserver on 14 cores stores about 4,000 a second, whatever the store. The forwarding gateway keeps Leases quick, but can only refuse
the other nine tenths. To store them, the gateway has to do the apiserver's work for these three requests, and must not grant, skip or store anything else than the apiserver would.

## How to reach the store

| Option | For | Against |
|---|---|---|
| Be a router: `session` and `shardclient` inside the gateway | Saves a hop | It needs a machine's certificate, on the one program that every node can reach. The leader would recall each gateway at every linearizable read. Rules, caps and regular keys would need wiring a second time |
| clientv3 | Least code | grpc-go was 27% of a throwaway front end's profile |
| **The routers' ports, with `wire/rpc`** | A client's certificate. All the store's rules apply as they do to an apiserver | A hop |

Only the last was built. A PATCH uses the copy that the gateway last wrote, or else a serializable get, and then swaps with no else branch. If that fails twice, or the key is missing, the
request is forwarded. So the gateway never words a 404 or a 409.

## Authorization

| Option | Questions a second, for 60,000 nodes | A revoked role counts after |
|---|---|---|
| Ask for each request | 156,000 | At once |
| Remember each node, verb and namespace for 5 minutes | 600 for one namespace, and 120,000 together as a flood begins | 5 minutes |
| **Ask about a node and a namespace with random names** | 3 for each apiserver | 1 s, and at most 5 |

These are counts, not measurements. The last is sound because Node, RBAC and ABAC only grant: what a node gets whose name nobody knew, it gets by its group. A webhook can refuse one node, so with one the argument fails.
The API does not list authorizers. The plan was to have the operator state them, and any unusual admission plugin, but a forgotten flag would then let a refused node write.
It turned out that an apiserver's metrics name every admission plugin and every webhook that a request has passed. So the gateway reads them after its own probe, and forwards if it finds one that it does not know.
A flag is needed only to *allow* more: `--authorization-mode` with Node first.

## Knowing that a watch is current

An informer cannot tell a quiet watch from a frozen apiserver. Listing every second costs too much with 10,000 namespaces. So the gateway asks for watches of one second, back to back,
and each that ends on time is evidence. With the probes and questions, that is about 11 small requests a second for a gateway with one apiserver.

## What the comparison found

`TestDirect` plays one seeded script twice, and compares replies, stored objects and watches. It found no difference in package `objects` on 1.31, 1.32, 1.33 or 1.34. It did show these:

- Its own check of TTLs compared 0 with 0, since it asked the unified port about a lease of the event shard's. That showed a real gap too: with apiservers on the unified port, the gateway could not have
  learnt their `--event-ttl`, and would have forwarded every Event. It now asks both ports, and the test wants the exact number.
- A failing webhook for `*/*` also refuses SubjectAccessReviews, whatever its namespace selector, since they have no namespace. The gateway then has no evidence, and forwards everything. That is the safe side, so it stays.

Two faults of the first version were found afterwards:

- One frozen apiserver of two stopped all direct writes for up to a minute, since a list sent to it kept its whole timeout. A list now ends when its apiserver stops being ready.
- An independent review rewrote `--authorization-config`, which apiservers reload without a restart, to put a refusing webhook first. The gateway renewed that node's Lease for 50 s more, since it
  read the metrics once a minute, and a failed reading left the last one standing for good. It now reads them every 10 s, and a reading counts for 30 s. The review's other 532 writes all got the apiserver's status.

## Kubernetes 1.35 to 1.37

The gateway forwarded everything for these, since nobody had compared them. We built their apiservers from the module `k8s.io/kubernetes`, and `TestDirect` found no difference in any object.
Passing it was not enough, though. Reading their admission code showed two things that the test of the time could not have seen:

- From 1.36 on, mutating policies are in `v1`. The gateway followed only their alpha and beta, so it would have skipped them.
- From 1.36 on, an apiserver can read webhooks and policies from files, and those are not in its API. Its metrics show that it does, so the gateway then forwards.

Both now have cases, which run only when such a release is first on the PATH. Five new admission plugins act only on pods, jobs, pod groups and resource slices. Before adding a release, read its admission code again.
1.37 also lets nodes write to `events.k8s.io`, which 1.34 does not, so those writes are now direct too. They were compared on 1.34 to 1.37. On 1.31 to 1.33 only the gateway's own probe vouches for them.

## Speed

This is how it began. [The loops](gateway-loops.md) have what came next.

The drill of kubelets, with 15,000 nodes and 37,500 Events/s for 25 s, on a virtual machine of 32 cores. There is one run of each.

### The first version

The store had 8 cores, the gateway and apiserver 14, and the nodes 10. The host took 55 to 260 core-seconds from each of the first three runs.

| Run | Stored/s | Lease p50 | Lease p99 | Gateway's cores | Nodes' cores |
|---|--:|--:|--:|--:|--:|
| As it is | 14,091 | 397 ms | 963 ms | 4.2 | 6.8 |
| Again, with a profile | 22,199 | | 631 ms | 6.2 | 8.7 |
| With no watcher of Events | 28,969 | 193 ms | 315 ms | 7.6 | 9.2 |
| The gateway on 2 cores | 9,407 | 110 ms | 774 ms | 1.9 | 5.3 |

- In the third run the *nodes* were the limit. client-go takes over 300 µs for an Event, so ten cores cannot offer the flood. An administrator's updates, which pass no gateway, had a median of 98 ms there.
- The fourth run is the gateway's own fault. The guess was that a gate which times Leases, as the forwarding one does, would also guard the gateway's cores. But Go reads more sockets only when it has nothing else to run.
  So the backlog stood in the kernel, first come first served, and every request that the gate timed was quick. The gate now writes to a pipe every 5 ms, times how long that waits to be read, and takes seats away above 4 ms.
- With the event shard's majority paused, the lease p99 was 5 to 20 ms in 17 of the 19 seconds, and 57 and 167 ms in the other two. Every renewal was stored.

An Event cost the gateway 200 to 300 µs, and the profile is flat:

| Part | Share |
|---|--:|
| Reading TLS and HTTP/2, with the system calls | 26% |
| Decoding, patching and encoding the object | 21% |
| Go's scheduler | 10% |
| Writing the answer | 9% |
| Writing to the routers | 6% |

System calls are 20% of all, or 40 to 55 µs, which is about the floor for one connection for each node on this machine. The patch alone takes 11 µs in a loop and about 50 here, so most of the rest is probably cache misses and page faults
among 15,000 connections and 4 GiB of heap. That was not measured. A pooled buffer cut a patch's garbage from 5.3 to 4.1 KB. Patching the stored bytes without decoding them, and answering without a goroutine and an `http.Request`, were not tried.

### With the ceiling on seats

The nodes now had 15 cores, the store 6, and the gateway and apiserver 11.

| Run | Stored/s | Delivered/s | Lease p50 | Lease p99 | Quiet p99 | Gateway's cores | Nodes' cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| As it is, while the host took 71 core-seconds | 19,759 | 9,174 | 143 ms | 553 ms | 569 ms | 5.3 | 10.9 |
| Again, on a quiet host | 34,105 | 16,778 | 7.4 ms | 369 ms | 389 ms | 6.9 | 12.4 |
| With no watcher of Events | 35,129 | | 6.8 ms | 311 ms | 336 ms | 7.7 | 12.8 |
| The gateway on 2 cores | 6,529 | 6,529 | 5.4 ms | 98 ms | 86 ms | 1.6 | 4.8 |

The targets were all 37,500 stored, p99s of 25 and 100 ms, and 100 µs an Event. **All are missed**, and the first three runs also break the promise of 100 ms. Every renewal was stored, and no answer was wrong.

- On 2 cores the ceiling took the lease p99 from 774 to 98 ms, and cost 30% of the Events. Most seconds had a p99 of 26 to 47 ms. The first had 272, since every node begins at once.
  The stored rate sank from 11,000 to 3,000 a second during that run, for a reason that was not found.
- Much of the other runs' tail is the nodes' own process: they sent 1% of renewals 36 to 72 ms late, and the administrator's updates had a p99 of 138 to 299 ms. How much is the gateway's is not known. That needs nodes on other machines.
- One watch of all Events, through one apiserver, delivered about half, and ended 13 to 16 s late. Whether the apiserver or the watching client is the limit was not found.

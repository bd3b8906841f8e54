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

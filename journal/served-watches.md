# Serving the nodes' watches in the gateway

## The problem

A node with 20 pods holds 50 watches, so 60,000 hold 3 million. Each takes 50 to 90 KB of an apiserver. One change of an EndpointSlice is encoded once, but written
to every kube-proxy by goroutines of the apiserver, and again by the gateway. When all apiservers froze for 20 s, 1,000 nodes made 10,000 to 13,000 lists.

The rules came before any figure: no right is shared, no version goes back, no change is skipped, and an audited read is logged.

## What we built

The plan was a cache like the apiserver's own: objects, selectors, a history, and remembered answers about rights. Three of those four turned out to be unneeded.

**A watch is relayed as before, and taken over.** When the apiserver's 200 comes, the gateway cancels the request there and goes on from its own log (`takeover.go`).
So authentication, authorization, audit, priority levels, validation and every refusal are the apiserver's own, for the very request that the caller sent.
If the log cannot go on from the caller's version, nothing special happens: the watch stays relayed, and is taken over at a later bookmark, or event of a single object.
That one path covers old versions, initial events by name, a feed that is starting, and missing roles.

**Each selector has a feed of its own.** Kubelet and kube-proxy use two label terms and one field term, so there are at most 8 feeds for a resource and encoding, and 9 in all in a real cluster.
The apiserver then judges what enters and leaves a selector, and makes the DELETED frame with the old object and the new version. The gateway evaluates no selector, and changes no frame.

**No objects are kept.** The log has only recent frames. For ConfigMaps, Secrets and Nodes one feed covers the cluster, and an event that nobody watches leaves only its name and version.
That is enough to know that a watch from version V has missed nothing, also for an absent object. A watch upstream for each object would have saved nothing where pods have their own Secrets.

**Lists are shared, not cached.** All lists that arrive during one fetch share the next, which is a consistent read. So none is older than its request, with no reasoning about versions,
and the bytes are the apiserver's, gzip included. The caller's own list goes first, with a label term that matches nothing.
A cache built from events would have needed proof that it is current for each consistent read, and from 1.35 every informer begins with one. A quiet resource gives that proof only by a bookmark, 1 to 2 s later.

**A new feed begins as far back as any apiserver can.** A watch from version 1 is refused with the oldest version in its message. So a restarted gateway takes over the watches of its predecessor at their first answer.

**A feed is a row of 30 s watches,** each beside a consistent read of one absent key. The read brings the apiserver's cache to the store's version, and the bookmark before the timeout passes that on.
Without it, a quiet feed's version would be older than the history of any apiserver that has restarted since.

A bookmark first needed a feed that was current within a second. On starved cores 1 of 20 runs of a test lost one to the change between two rounds, and a node's version would have been
two minutes old, past a busy apiserver's history. Now 5 s do, and a withheld bookmark is tried again.

## Why no right is remembered

| Option | Gains | Why not |
|---|---|---|
| Remember an answer for some seconds | Nothing. A watch reopens after 5 to 60 minutes, and in a storm its node comes to another gateway, or to a new one | It delays revocation, and an audited read goes unlogged |
| Ask by SelfSubjectAccessReview | Nothing: it is a POST through the same filters | The log would have a review, and not the read |
| The caller's request with an Accept that gets 406 | At most the watch's handler, 18% of the apiserver's time below | The log would say that a read failed which was served |
| Answer 200 at once, and ask only before the first event | Most of a storm's time | A refused caller gets a 200, and learns from the refusal's moment when the object changed |
| Work out the Node authorizer's graph in the gateway | All of it | A copy of Kubernetes' security logic, blind to webhooks and to audit |

**So the opening is what stands in the way.** It costs an apiserver 0.59 to 0.74 ms, and the gateway 0.14 to 0.18 ms. In a profile, 20% is the check of the front proxy's ECDSA certificate,
which an apiserver repeats for each request, 18% the watch's handler, 11% the collector, 8% priority levels, and 3% authorization. The rest is HTTP/2 and the other filters.
Eight cores opened 50,000 watches in 4.7 to 5.9 s, and were about three quarters busy. 3 million take 2,000 core-seconds: **20 s needs 100 cores of apiservers.** Steady reopening takes 1 to 2 cores.

## When all apiservers restart

Then none has the events since the feed's version. For a single object, a version from before the gap shows that it had no event in it. So the feed lists all metadata once, and keeps those watches (`served/gap.go`).

Our first form of that was wrong. After a restore from backup an object also has an old version, while its watchers hold a newer one, and they would have kept it for good.
A restore compacts the store, so the feed now also reads at its own last version, and gives up if that is gone.

Absent objects and whole resources are not carried over, since an object may have come and gone. With 30 nodes and both apiservers killed, 213 of 1,564 watches listed again: 7 for each node. That was one run, on a busy machine.

## Fan-out on a full link

The first form had workers on half of the cores, and no more. On a link of 300 Mbit/s that fan-out filled, a renewal took 1,530 ms in the median, and 6,400 ms at the 99th percentile.
TCP cannot help, and nor can `netpace`: each of thousands of sockets sends one event, inside its first window.

So all answers share one window of unacknowledged bytes (now `linkqueue`, which [Events share](renewals-first-on-the-link.md)). Sixteen writes in a window are marked, and `TCP_INFO` tells when one is acknowledged. The shared queue keeps its order,
so the newest acknowledged mark passes all before it, and slow or vanished nodes hold nothing up. With that and `TCP_NOTSENT_LOWAT`, the same test gave 9.6 and 18 ms, at the same 3,090 events a second. We did not time the two apart.

The first rule grew the window only if it was still full after some marks had passed. In a simulated link of 10 Gbit/s all marks had passed at each look, so it never grew, and used 11%. It now grows after any wait whose marks came back in time.

## Figures

A quiet machine with 32 AMD EPYC cores, Kubernetes 1.34.3, three runs of each build in turn, with [the trial's program](trials/fanout.patch).
1,000 nodes have 50 watches each, and 200 renewals a second are forwarded. The gateway has 4 cores, and the apiserver and store 8. The slice has 11.8 KB. CPU is net of the run with no changes.

| | f6f1f2fb | Served | Limit |
|---|---|---|---|
| Live heap for a watch | 2.6 KB | 1.19 KB | |
| Resident memory for a watch, just after all opened at once | 4.7 to 5.0 KB | 5.8 to 6.8 KB | The collector lets the heap grow to five times what is live |
| At 20 changes a second: the gateway's CPU for an event at a node | 64 to 69 µs | 28 to 29 µs | 25 µs, see below |
| The apiserver's | 108 to 122 µs | 4 to 19 µs, which is the writes themselves | |
| Offered 150 changes a second: events delivered a second | 16,400 to 17,200, and 900 watches ended | 95,000 to 103,000, and none. That was all that the one writer made | |
| The gateway's CPU for each | 60 to 70 µs | 23 to 26 µs | |
| The lease p99 | 18 to 27 ms | 10 to 12 ms | 5 to 9 ms with no changes |
| On a full link of 1 Gbit/s: the lease p99 | 182 to 2,167 ms | 16 to 21 ms | 9 to 10 ms with no changes |
| Events delivered a second there | 7,700 to 9,800 | 9,400 to 9,450 | 10,400, by the bytes |

We had counted 10 µs for the cipher and the socket, and aimed at 20. A profile gave 12.7 µs for the write, which on loopback includes the receiver's TCP, and 5 µs for AES-GCM.
We had forgotten the third part: Go's client answers each such event with a WINDOW_UPDATE, and that read takes 7.5 µs. It cannot be put off, since a Lease comes on the same connection.

## Faults, in small drills

Two gateways and two apiservers, on a busy machine, one run of each size. No answer was wrong. A drill of 1,000 nodes was cut off by our own timeout before its report, so that size is still to be measured.

| Case | 60 nodes, 3,108 watches | 40 nodes, 2,096 watches |
|---|---|---|
| An apiserver is killed | 27 broke, and none listed again | None broke |
| A gateway restarts | 10 listed again | |
| All apiservers freeze | 3 listed again. Nodes were still moving to the restarted gateway | 20 broke, and 4 listed again |

We did not trace the 27 and the 20. Each is about half the number of nodes, which points to the pods' watches, since those are not served.
The apiservers held about 240 watches in all at 60 nodes, and 200 at 40. Most are the control plane's own and the 18 feeds: a node keeps one, that of its pods.
The feeds' consistent reads count as lists there, about 18 a minute for each gateway.

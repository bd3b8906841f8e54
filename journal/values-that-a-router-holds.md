# Values that a router holds

## The problems

1. With encrypted values the rig delivered 8,800 to 17,000 events a second, and pods were 1.6 to 6.8 s late.
2. Flat out, the feed's previous values filled the watcher's link at about 185,000 events a second.
3. On separate machines, 32 routers that each watched 18,700 pod writes a second were 26 s late. A feeding replica spent 65% of its time on [edits](the-bytes-of-watches.md#the-previous-value):
   it unpacked two values and compared them, again for each router. The lease leader spent 26% of its time compressing the same pages 32 times.

## The roofline

A link carries 119 MB/s each way, so the three stores can send 357. An encrypted pod has 7.2 KB, and 4,750 writes a second make 34 MB/s, which is one *U*. The seed draws from 26 to 44.
An encrypted event has 0.85 KB with its key, which is one *e*. Leases and nodes take 37 MB/s out of the stores, and 10 into each client.

| Copies of each write | Pods before | Pods now | An event before | An event now |
|---|--:|--:|--:|--:|
| The log, to two followers | 2 | 2 | 2 | 2 |
| The get | 0.9 | 0.6 | 0.9 | 0.05 |
| Feeds: the new value. Pods have two feeds, and events one | 2 | 1 | 1 | 0.5 |
| Feeds: the previous value | 2 | 0.7 | 0.9 | 0 |
| **Out of the stores** | **6.9 U** | **4.3 U** | **4.8 e** | **2.55 e** |
| **Into the first client** | **2.45 U** | **1.15 U** | **2.35 e** | **0.55 e** |
| Into each store; out of each client | 1; 0.5 | The same | 1; 0.5 | The same |

So before, the stores had room for 21,000 events a second, and the watcher's link for 13,000. At the hardest seeds the pods alone filled that link. **We had been at the roofline, and only fewer bytes could help.**
Now the stores have room for 80,000, or 60,000 at the hardest seeds, if their three links are equally full.
The pods' figures are for a run of 15 s, in which most pods are written for the first time.

## Options

| Option | Verdict |
|---|---|
| Edits, made once and shared by all feeds | Encrypted values share no bytes. [Built later](#edits-again-the-other-way-round), for many routers |
| A feed of keys alone, after which the router fetches the values that it lacks | A second round trip for nearly every page. Not built |
| A table of fingerprints for all that the router holds, at the replica | A million entries for each router, to be sent again whenever a feed moves. Not built |
| The log says which router wrote each value | Changes the log's format, and knows nothing of gets. Not built |
| **The read says from which revision on the router has its feed's values** | Kept, for previous values. The replica keeps nothing, so a feed still moves freely. The router finds a value by its revision, with no hash table |
| **The router offers a fingerprint of each large value that it writes or gets** | Kept. An offer takes one hop, and so beats the commit. A batch of gets carries offers too |

The fingerprint is a GMAC under a secret of the router's. A client could make two values with one xxHash, and watchers would then be told of the wrong one.

[An earlier entry](the-bytes-of-watches.md#the-previous-value) dismissed leaving out what the router has, since 1.2 million pods do not fit. That still holds for a rollout's statuses.
It does not for Leases, for a pod's ten writes as it starts, or for Events that are patched. The gain from a router's own writes in its feed falls with the number of routers: half with two, and 3% with 32.
So offers that would come too late for their commit are not sent. The gain in gets stays while each kubelet keeps to one apiserver.

## What each gains

These are runs of 8 or 10 s on the rig, with encrypted values. A cell has one run for each of three seeds, of which the second has the largest pods. A † had 2.5 to 4 cores withheld.
The last three rows have [the other changes for full links](sharing-full-links.md).

| | Thousands of events delivered a second | Pod watch p99, s |
|---|---|---|
| Before, with other seeds | 8.8 to 17 | 1.6 to 6.8 |
| Both kinds of held value | 24†, 19, 56 | 0.2, 0.5, 0.1 |
| With the choices of feeder and relay | 44†, 36†, 68 | 1.0, 0.1, 0.2 |
| That, without offers | –, –, 20 | 1.8 |
| **With offers, and a flood that gives way on demand. Kept** | –, 39, 72 | 0.4, 0.1 |

So the offers are most of the gain on this rig. By the bytes that the runs sent, the roofline is about 63,000 for the second seed and 90,000 for the third, so the last row is at 61% and 80% of it.

## A brief form, in place of a compressor

The first version put references in etcd's own form of events ("Try references to held values within etcd's form of events"). That still needed S2, which found each key twice.
We weighed sharing built and compressed pages among the feeds. They would have had to keep in step, and neither stripes' feeds nor late ones do.
A form that says only how a change differs from the last needs no compressor, and the router parses it once, where it had parsed twice. The previous value is no longer sent as edits.
A replica now spends 1.0 µs on a flood's event, and a router 3.7, of which unpacking two values is 1.8.

## Edits again, the other way round

On separate machines, pod watches were then still 16 to 18 s late. Two limits had been hidden behind the first.

- A stripe's feed has one read under way, which was of 2 MB once unpacked: 100 changes of pods. At round trips of 10 to 30 ms that brought 11,000 of 18,700 a second. With 10 MB, watches were 6 to 10 s late.
- The rest was bytes. 18,700 packed pods of 3.3 KB to 32 routers are 2 GB/s, and a machine sent about 300 MB/s.

So a **new** value now travels as edits to the previous one, which the router holds. A replica makes them once, in a ring of 32,768 changes, and only while it feeds four routers or more on other machines.
Feeds that are in step would all wait for the first. So each goes over its page twice: it makes the edits that no other has begun, and then collects them all.

The router could hold each value plain, but 256 MB would then last 1.4 s. It holds the last whole value, packed, with the edits since, and every twelfth version comes whole.
That value's dictionary may have been trimmed meanwhile, so edits carry a checksum of their result.

With eight routers and 400 writes a second of the pod job on a small rig, the feeds took 63 MB against 128, including the seconds before the shard had a dictionary. The routers' CPU did not change beyond the noise.

On separate machines edits alone changed nothing, because [the watchers were not on the feed](a-watcher-that-begins-behind.md). We estimate from that run's counters that feeds sent 8% of their events' plain size, where held values alone would give 16%.

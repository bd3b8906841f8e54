# What delivery costs

**Problem.** In the rig's rollout the clients' cores are full. The router that sends pods to 16 apiservers takes 1.9 to 2.4 of nine, and the drill's watchers 1.4.

**Floor.** Each watcher asks for both values, so that router sends 16 × 4,750 × 15 KB, or 1.1 GB/s. Go's AES-GCM took 0.36 µs a KB here, and a socket's end takes about 0.25. That is 0.7 cores at each end,
and packing and unpacking add 0.2 in the router. So the router is at about twice its floor. On the whole client machine, the cipher had 14% of the samples, copying 13%, and waking other cores 4%.

| Tried, in one run each | The pods' router, cores: rollout; pod job | Verdict |
|---|---|---|
| As it was | 1.9; 2.3 | |
| The last few KB of a large write go with the 128 KB before them | 1.9; 2.2 | Kept. Writes fell by 20 to 40%, though the CPU hardly did |
| And a page is sent from two goroutines, then four, not one for each connection ("Send a page from as few goroutines as are quick enough") | 1.9; 2.3 | Dropped |
| And writes of 256 KB | 1.9; 2.2 | Dropped. Replies would wait behind more |

Only the cipher has much to give. This processor has wider AES instructions than Go's library uses. The kernel's TLS would use them, and save two copies, but these machines' kernel lacks it.
We did not write a cipher or a record layer of our own. The drill's watchers were left alone: their checks are under a twentieth of their time.

## Beside etcd and the release

The clients were stock clientv3, without TLS. The store had two cores of a busy machine, and the clients two. Each figure is one run, and they vary by a third.

| Core-seconds of the store | etcd 3.7.4 | 5fccd61 | Now, twice |
|---|--:|--:|--:|
| 200 puts to 1,000 watchers, on a stream each | 2.5 | 1.3 | 1.0, 1.2 |
| The same on ten streams | 1.9 | 1.0 | 1.0, 1.0 |
| 200 puts to 500 connections | 3.5 | 2.9 | 2.2, 2.5 |
| 10,000 puts to as many narrow watchers | 4.6 | 2.6 | 2.4, 2.8 |
| 2,000 puts of 10 KB to 16 watchers | 3.2 | 2.6 | 2.2, 2.4 |
| 10,000 narrow watchers resume from the past | 3.2 | 1.0 | 0.7, 0.8 |
| 32 watchers replay 20 MB each | 1.4 | 0.6 | 0.6, 0.6 |
| Creating 10,000 watches on ten streams | **0.5** | 1.7 | 1.5, 1.7 |

| Lists, ms | etcd | 5fccd61 | Now |
|---|---|---|---|
| 20,000 values of 10 KB: pages of 10,000; of 500; a stream | 386; 456; 154 | 438; 503; 176 | 408; 402; 216 |
| 80,000 of 300 bytes | 285; 1,647; 160 | 134; 250; 53 | 158; 251; 63 |

Creating watches is the one clear gap, and [is on purpose](timing-every-call.md). The worst gap in lists was [on stripes](listing-stripes.md).

**Restarted apiservers** on the rig take 34 s because eight of them share one router and one link, and each fetches 430 MB packed. Sharing pages among them would help only that layout:
a router beside each apiserver has nobody to share with, and one on a store sends plain bytes over the link anyway. We did not build it.

# Many lists at once

## The problem

32 apiservers should list 2.4 million pods of 8 to 12 KB in 60 s, and [took 251 to 287](the-largest-cluster.md). Most of that was [beginning again](history-that-is-not-saved.md). This entry is about the rest, and about a listed gigabyte's CPU: 3.3 s, where the aim is 1.5.

## The roofline

A pod of the drill packs to 2.9 KB. One of a real Deployment packs to 0.4, and an encrypted one not at all.

| Limit | How it is counted | Seconds |
|---|---|--:|
| The stores' links, from 8 followers | 32 × 2.4 million × 3.0 KB is 230 GB, and a virtual machine sent 0.4 GB/s | 72 |
| From all 12 replicas; from 15 | The same | 48; 38 |
| With encrypted pods, from 15 | 770 GB | 128 |
| One client, in pages of 10,000 | The drill's takes 47,000 to 57,000 pods a second, and stock clientv3 about 40,000 | 42 to 60 |

A real apiserver also decodes each pod, which these leave out.

| Core-seconds for a GB, with TLS | Limit, from unit costs | The router's profile |
|---|--:|--:|
| Unpacking | 0.53, as it takes alone | 40% |
| Encrypting and sending to the client, the router's half | 0.7 | About 40% |
| The link, both ends, for 0.29 GB | 0.4 | About 15% |
| The replica's search and copy | 0.1 | |
| **All** | **1.7** | |

So **1.5 s is below the limit** for these pods, as long as they cross a link and TLS. Without the link it is 1.3.

## What was wrong

1. **No page was ever read early for a real apiserver.** It has two routers, and clientv3 calls them in turn. A router read ahead only after two consecutive pages. [Our measurement](catching-up-after-a-long-list.md) had used one router.
2. **A third of the links were idle,** since pages went to followers, in turn whatever their speed.
3. A later page of a striped list asked each stripe three times, and unpacked values that it then did not take.

| For two routers | Verdict |
|---|---|
| Both read every page | Twice the bytes on the links that are the limit |
| One passes its early page to the other | One more TLS hop, about 1 s for a GB |
| Send a page while it is still being read | Works for any order of calls, but needs a reply's size beforehand from every stripe, and messages in parts. Not built |
| **A router reads the keys of the page between, to find where its own next one begins** | Kept, for pages of 8 MB or more. Keys are a fortieth of the bytes. When another call changes the turns, each router wastes one page |

Pages now go to the replica with the fewest under way, and to the leader only if both followers are busier. A page at a given revision takes one round of the ordering group, and then asks each stripe once.

## A copy in the router

The other design keeps the packed values in each router ([the trial](trials/list-copy.patch)). A list reads only keys and revisions from the replicas, and fetches the values that the router lacks, so it cannot differ from them.
The trial has no bound on memory, and is filled by lists alone. A whole one would also follow the feed, or days of updates would leave it stale.

## Measurements

[The rig](trials/list-rig.patch) puts each store in a network namespace, and lists through stock clientv3 with TLS, checking every value. It ran on 32 cores that ran nothing else. Each cell has all its lists, in order, and each build was started once.

Eight apiservers list 240,000 pods from two stripes on six stores of 1.6 Gbit/s, during 2,000 writes a second. Each apiserver has the same share of the links as at full size, so 60 s there are 6 here.

| | Before | Now | The copy: its first two lists | Then |
|---|---|---|---|---|
| The last list ends, s | 11.2, 11.0, 12.0 | 10.1, 8.8, 8.4 | 9.0, 8.6 | 8.9, 8.0, 7.5 |
| The links' limit, s | 7.5 | 5.0 | 5.0 | 0.4 |
| The last watch is current, s | 12.2, 11.8, 12.6 | 11.1, 9.8, 9.1 | 9.9, 9.4 | 9.6, 8.7, 8.0 |
| MB from a follower; from a leader | 1,500; 110 | 1,160; 740 | 1,200; 640 | 90; 80 |
| The store's CPU for a GB, s | 7.8, 7.2, 7.3 | 8.0, 7.3, 6.9 | 7.6, 7.5 | 5.6, 5.0, 4.9 |
| A put's p99, ms | 45, 44, 50 | 44, 45, 53 | 47, 42 | 22, 21, 22 |

The machine was the limit of the last three columns: with the clients' decoding, a list took about 200 core-seconds, or 6.3 s of all 32. The CPU includes the job's. So this rig understates both designs.

**We kept the cheaper one.** A warm copy nearly empties the links and saves a third of the CPU, but the lists end only a tenth sooner, since the clients are the next limit.
It costs each apiserver 16 GB for its two routers, or 48 with encrypted pods. It gains nothing when the routers restart too, and little for real pods, which pack seven times better.
**It is the design to finish if pods are encrypted,** or if the stores' links cannot be had.

What each change gains: one apiserver with two routers lists 240,000 pods from one group, on links of 0.8 Gbit/s. The limit is 70,000 pods a second from two links, and 105,000 from three.

| Thousands of pods a second | The first list, in fresh memory | The second | The third |
|---|--:|--:|--:|
| Before | 18 | 28 | 29 |
| From all three replicas | 21 | 36 | 37 |
| And every other page read early | 22 | 45 | 47 |

One apiserver lists 120,000 pods with no limit on the links. Four rigs ran side by side, on 8 cores each. Figures are the routers' and the replicas' core-seconds for a GB, in the last of three lists. The first took up to three times as much, for fresh memory.

| | Before | Now | Thousands of pods a second |
|---|--:|--:|---|
| One group, pages of 10,000 | 2.4 + 0.9 | 2.5 + 0.9 | 37; 31 |
| Pages of 500 | 2.9 + 1.3 | 2.7 + 1.2 | 29; 31 |
| Without TLS, in the second and third lists | | 1.9 + 0.9, 1.9 + 2.9 | 49, 43 |
| Four stripes, pages of 10,000 | 2.9 + 1.7 | 2.6 + 1.8 | 40; 42 |
| Encrypted values | 2.4 + 3.3 | 2.6 + 3.0 | 43; 45 |
| With the copy, in its sixth list | | 1.9 + 0.7 | 48 |
| Ten stripes, pages of 10,000 | 3.3 + 2.8 | 3.1 + 3.1 | 42; 39 |
| Pages of 500 | 4.6 + 5.7 | **3.3 + 4.3** | 28; 26 |

With the machine to itself, one group took 2.1 + 0.7 s in two lists of four, and 3.4 and 3.9 in all in the others. It listed 42,000 to 56,000 pods a second, and streamed 85,000 to 92,000.

**The aim for CPU is missed, and only small pages of stripes gained.** The replicas' figure includes the idling of 33 of them on ten stripes, which we did not take apart.

## What failed

- **Keeping every stripe's values packed until the merge** saves a copy, but one core then unpacks them all. A stream of ten stripes fell from 68,000 pods a second to 42,000 to 54,000.
  It is now done only for an early page, and for one that reads a quarter more than it takes. The table has the first form. With the second, a stream made 60,000 to 65,000 against the old build's 61,000 to 64,000,
  and pages of 10,000 made 40,000 to 48,000 against 34,000 to 41,000. Pages of 500 take a quarter less CPU, and are a tenth slower.
- **Prefetching the output, and fixed-size copies in the unpacker,** were both lost in the noise of a busy machine, at 5.3 to 7 µs a pod.

## What stands in the way

A router takes about twice its limit. In its profile on the quiet machine, copies were 22% and the unpacker's stores 17%, against 5% for the cipher. We take both for misses: one core unpacks a page, and another encrypts it much later.
Unpacking each 64 KB just before it is encrypted should bring the router to about 1.7 s. But one goroutine would then do both, and slow a client's list by about a fifth.

## Watchers that run late

**Pods.** Catching up on three stripes, a router took 54 to 66 µs for a change of 20 KB, on three busy cores. Unpacking both values was 37%, the client's socket 34%, the merge's copy 12% and a copy into frames 7%.
At 18,700 changes a second that is one core. Without the two copies it would still be 0.8, so a machine that cannot spare that stays late. After a list of 50 s, at twice the job's rate, a watch needs about 45 s more to be current.

**Events.** In one flood of 148,000 a second on three stripes, 138,500 a second had been delivered at its end. The router's feed was then on time, it had made no catch-up read, and it held 204 MB for the watcher.
That machine had 8.5 of its 9 cores busy, and its link had room. So the delay is between the router and its client, and not in the stripes. We did not find which of the two waits for a core.

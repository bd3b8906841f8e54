# Kubelets on separate machines

## The question

On one machine of 32 cores, direct writes store 32,600 to 37,100 of 37,500 Events a second, with a lease p99 of 45 to 47 ms. But the nodes need 15 of those cores and still send 15 ms late, and the store's 6 cores are full.
So that machine cannot say how much of the p99 is ours, and cannot hold more than a quarter of the target's 60,000 nodes.

1. With machines of their own for the nodes, the gateways and the store, do 15,000 nodes get a lease p99 of 25 ms?
2. What breaks first at 60,000 nodes and 150,000 Events a second?

Nine machines of 8 cores answer the first question, and 28 the second. The larger cluster is started only if the smaller one has held.

## The runs

Each row is one run of 9e6e6a22, with 30 s of flood, direct writes, TLS and kube-apiserver 1.34.3. The virtual machines' traffic passes through a tunnel process on each, and their hosts withheld up to 39% of their cores. Every renewal was stored, no node was marked, and no answer was wrong.

| Nodes | Stores, gateways, apiservers | Stored/s | Delivered/s | Lease p99 | Quiet p99 | Lease delivery p99 |
|---|---|--:|--:|--:|--:|--:|
| 15,000 | 3, 2, 1 | 37,494 | 18,858 | 75 ms | 83 ms | 79 ms |
| 60,000 | 6, 6, 4 | 124,787 | 7,976 | **1,589 ms** | 1,409 ms | **17 s** |
| 60,000 | 6, 12, 4 | 149,263 | Not watched | **106 ms** | 152 ms | **17 s** |

The first question has no answer: these machines are noisier than the one was, and their nodes sent 17 ms late.

## What broke

- **The gateways' network, first.** With six gateways, each tunnel took 91 to 94% of a core, while the gateway took about two of eight. I had also put the lease routers on those machines, against the manual's advice.
  The last run doubled the gateways, moved the lease routers beside the apiservers, and dropped the watchers of Events. I changed all three at once, so I cannot say what each gave.
- **The drill's watches at the apiservers.** In both large runs the twelve parts' watches broke over 1,200 times and listed again over 70 times. The drill counted 3,014,853 writes as never delivered in the first, and 2,245 in the second.
  The controller manager's own watch did not fall 40 s behind. I guess that an apiserver closes watchers which fall behind 6,000 renewals a second, but I did not collect its metrics, so our routers are not cleared. [That was settled later](#where-the-writes-went).
- **Not the store's CPU.** At 149,000 a second, the machine with a replica of each of the three stripes that I looked at used 1.7 cores for them, and the lease leader 0.5.

I had expected the apiservers' memory or the nodes' 120,000 watches to fail first. Each apiserver held about 6 GB, and changes to Nodes arrived with a p99 of 60 ms in the last run.

## Where the writes went

The fault was in the drill's watcher. The saved reports show that each part's watch broke about every 1.5 s, from minutes before the flood.

1. An apiserver ends a watch of Leases that is 100 changes behind, which is 17 ms at 6,000 a second. A reflector resumes at once. Ours paused for 0.8 to 1.6 s, so each watch began further behind, and was ended again.
2. The apiserver keeps 102,400 changes, which is **17 s**. Then the watcher's version expired.
3. It began again with no version, in place of a list. Such a watch sends the objects in the order of their names. If it broke among them, the watcher resumed from the last one's version, and so skipped every Lease with an older one.
   Only a node's last renewal was checked, so that showed only near the end. The three parts that missed writes had all expired in the last seven seconds.

We rebuilt one part on four busy cores: 500 nodes, beside a program that wrote 60,000 other Leases at 6,000 a second. In every run the apiserver listed the store once, so its own watch never failed.

| | Runs | Watches broken | Lease delivery p99 |
|---|--:|--:|--:|
| The old watcher | 4 | 16 to 28 | 12 to 17 s |
| One that resumes at once, reads through buffers, and lists | 1 | 1 | 43 ms |
| That, in a process that is stopped for 300 ms in every 600 | 1 | 4 | 317 ms |

None of the old watcher's four runs missed a write, so we took step 3 by hand. A watch with no version, cut after 1,000 of 60,001 Leases and resumed, brought only 6,991 more.
That the 2,245 were lost in this way is therefore an inference. The drill now settles it by itself: it checks every acknowledged renewal at the store and at the apiserver, and prints how often that apiserver listed the store and ended watches.
The apiserver ended 29 to 165 more watches in a run than the drill lost. Its only other watcher of Leases was the controller manager.

The 3,014,853 of the first large run were Events. Their watches got about 800 of 10,000 a second through the full tunnels. After about 13 s the store said that their revision was compacted, as the apiservers' logs show, and a watcher of Events does not list again.

## Again, at 8f0827d1

Both runs had 60,000 nodes, six stores, four machines for the event routers, twelve gateways and four apiservers. The gateways' hosts withheld from 6 to 49% of their time, and their tunnels took 61 to 94% of a core.

| Events watched | Stored/s | Lease p50; p99 | Quiet p99 | Lease delivery p99 | Nodes marked |
|---|--:|---|--:|--:|--:|
| At apiservers. Only three of twelve parts had ended when I stopped it | 36,157 of those parts' 37,500 | 47 ms; 350 ms | 426 ms | 2.6 s | 0 in those parts |
| No | 147,471 | 37 ms; **283 ms** | 313 ms | 207 ms | **321** |

Every renewal now reached the watches, at the store and at the apiservers. I cannot say how much of the p99 is the machines'.

The 321 were all marked before the measured part, while 60,000 nodes registered at once. The marks that left an Event came 48 to 82 s after the first node began, at a steady nine a second, so the controller's own rate limit probably hid more.
The drill does not time renewals during registration. So either those stalled, or the controller's watch fell 40 s behind: its apiserver had ended 416 slow watches of Leases by the end, and had served 204 of the controller's kind.

## The next question

**Which of those two was it?** No machine of ours holds 60,000 connections with their watches, so only the full size can say. The drill now times renewals during registration, and the controller manager logs each watch that it starts.
The same cores are cut into 24 gateways and 24 machines of nodes, of 4 cores each, so that no tunnel is full. That also says how much of the 283 ms was the tunnels'.

**It was neither.** Each row is one run of 15a67c4c. No renewal failed, and the slowest during registration took 1.6 s.

| The controller manager | Nodes marked | Stored/s | Lease p50; p99 | Nodes sent late, p99 |
|---|--:|--:|---|--:|
| As it comes | **641** | 142,400 | 29 ms; 573 ms | 96 ms |
| With `WatchListClient=false` | 0 | 147,000 | 28 ms; 436 ms | 82 ms |

1. The apiserver ended the controller's watch of Leases ten times a second, each time because 100 changes were waiting. The controller resumed at once, and lost nothing.
2. One watch was ended before its first change. A reflector takes that for an error, and lists again.
3. In 1.34 it lists by a watch that begins with every object. While the apiserver sent those, 100 more changes arrived, so it ended that watch too, after about 3,500 Leases.
4. The reflector began again at once, and went on doing so to the end of its log. The controller saw no further renewal, and began to mark nodes 29 s later.

So the count of 321 had only said how long the drill ran: the controller would have marked every node. With plain lists it listed once more, in 2.4 s.
I had spent my guesses on our own code, and one line of the controller's log would have saved them.

The tunnels were not the p99's cause either. At 35 to 55% of a core they gave a worse tail, since more machines include more bad ones: hosts withheld up to 60% from single machines.
In the second run the 24 parts' own p99s ranged from 75 to 1,012 ms. The gateway whose metrics I kept had answered 99.3% of its Lease calls within 100 ms.

## With the cure, at 528a7eb5

[The store now serves watches of Leases](a-storm-of-registrations.md), and the controller manager ran as it comes. One run had twelve gateways and twelve machines of nodes again.
All 60,000 registered in about 36 s. **None was marked,** no watch was ended, and the controller listed once. Its apiserver took 1.7 cores, where the livelock had taken 5.

The flood stored 143,500 Events a second and every renewal, at a p99 of **164 ms,** which still breaks the promise. Eleven parts saw 112 to 125 ms. The twelfth saw 489, and its host withheld 44%.
Hosts also withheld 29 and 39% from two gateways, and 17% from the lease leader. I did not run it again in the hope of better machines.

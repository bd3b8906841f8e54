# Kubelets on separate machines

## The question

On one machine of 32 cores, direct writes store 32,600 to 37,100 of 37,500 Events a second, with a lease p99 of 45 to 47 ms. But the nodes need 15 of those cores and still send 15 ms late, and the store's 6 cores are full.
So that machine cannot say how much of the p99 is ours, and cannot hold more than a quarter of the brief's 60,000 nodes.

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
  The controller manager's own watch did not fall 40 s behind. I guess that an apiserver closes watchers which fall behind 6,000 renewals a second, but I did not collect its metrics, so our routers are not cleared. **The next large run must settle this first.**
- **Not the store's CPU.** At 149,000 a second, the machine with a replica of each of the three stripes that I looked at used 1.7 cores for them, and the lease leader 0.5.

I had expected the apiservers' memory or the nodes' 120,000 watches to fail first. Each apiserver held about 6 GB, and changes to Nodes arrived with a p99 of 60 ms in the last run.

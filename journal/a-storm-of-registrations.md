# Why sound nodes were marked while they registered

## The problem

[On separate machines](kubelets-on-separate-machines.md), hundreds of 60,000 nodes were marked as not ready, though no renewal took over 1.6 s. The controller manager had stopped seeing them.

1. An apiserver's cache ends a watch of Leases that is 100 changes behind. At 6,000 renewals a second that is 17 ms.
2. The next watch begins with the changes that it has missed, and new ones queue meanwhile. So it is ended too.
3. When one brings nothing, or its version has expired, the controller lists again. By default it does so through a watch, which is ended before it has sent 60,000 Leases. At full size it never finished.

Being late marks nobody. The controller needs only to see some newer renewal of each node in every 40 s, so a watch that never breaks may run at a quarter of the rate.

## Pacing, which helps and does not cure

We first blamed the registrations, which the gateway passed unpaced. One run each, with 10,000 nodes that renewed directly every 4 s, and registered 640 at a time. The apiserver and the controller manager shared two cores with two busy loops.

| | The controller's watches that were ended | The drill's watch was late by | All had registered after |
|---|--:|--:|--:|
| Unpaced | 70 | 7.8 s | 79 s |
| In the gate for arrivals, with at least 2 seats and 6 ms allowed | 11 | 1.1 s | 115 s |

No node was marked in either. Any other load on that apiserver, or a restart of the controller, would still start the loop. So registrations stay in that gate, but with its old 8 seats and 50 ms, which this table does not measure.

## Options

One run each. A program renewed 60,000 Leases at 6,000 a second. A new client-go informer then ran for 20 s on the apiserver's two cores, and another beside two busy loops. On the free cores all three kept up.

| | Watches ended | The starved informer |
|---|--:|---|
| Kubernetes' defaults | 153 | Saw nothing for 10 s, and then 1.2 s of renewals in 8 s |
| `--feature-gates=WatchList=false` | 148 | Saw hardly any renewal, except by listing three times |
| **`--watch-cache-sizes=leases.coordination.k8s.io#0`** | 0 | Saw nothing for 8 s, and then kept pace, 8 to 9 s late |

- Without streamed lists, a list finishes. But a reflector's pause before each doubles, up to 30 to 60 s, which is over the grace. The flag would also take a feature from every client.
- **With no cache, each watch is one of the store's.** We never end those for being slow, as long as the history lasts. `keyspace kube-flags` now prints that flag.
- A gateway that serves such watches was not built. It would need the controller manager to use a gateway, and would leave clusters without one exposed.
- Smaller bursts from our routers were not tried. Step 3 needs no burst.

## What it costs

With no cache, an apiserver reads a Lease before it updates it. Direct renewals pay nothing.

| A forwarded renewal's median | With the cache | Without |
|---|--:|--:|
| 500 a second on busy cores, one run | 6.6 ms | 11.3 ms |
| 15,000 nodes in the flood, two runs, on a host that withheld 2 to 7 cores | 13; 12 ms | 27; 17 ms |

In the second row the p99s were 65 and 67 ms, against 209 and 72. With 2,000 nodes on busy cores they were 46 and 25 ms, against 61 and 36.
On a quiet host, one run without the cache forwarded 3,645 Events a second for 15,000 nodes, with a lease p99 of 27 ms. Each watcher of Leases also costs its apiserver a decoding of every renewal, where the cache did that once.
We chose a slower renewal over a controller that can go blind. An apiserver that no controller manager uses can keep its cache.

# Every timed run of fc4a5772

Kubernetes was 1.34.3. The machines were virtual, with 32 AMD EPYC cores and 128 GiB, and ran nothing else. The first two sets shared one, and the others each had a new one.
Up to 64 GiB of its memory was touched first, and 80 for the last set. No run was discarded.

Each cell lists the runs in their order. Where there are two builds, they took turns, the older first, and the newer one's drill played both. **No answer was wrong in any run.**

## At the kubelet

The command is [that of the last timing](timing-221207f6.md#at-the-kubelet): 15,000 nodes, and direct writes.

| | f84e26c8 | fc4a5772 |
|---|---|---|
| Events stored/s, of about 37,500 | 37,502; 37,455; 37,472 | 37,496; 37,500; 37,457 |
| Events delivered/s | 37,495; 37,449; 37,464 | 37,486; 37,493; 37,397 |
| Lease p99, ms | **32.1; 35.1; 32.4** | **32.8; 29.3; 29.6** |
| The probes' lease p99, ms | 20.5; 18.9; 17.5 | 18.9; 18.8; 20.7 |
| Quiet p99, ms | 37; 51; 44 | 48; 42; 39 |
| The gateway's cores, of 11 shared with the apiserver | 4.23; 4.18; 4.15 | 4.68; 4.60; 4.54 |
| That for each Event, µs | 113; 112; 111 | 125; 123; 121 |
| The store's cores, of 6 | 3.82; 3.82; 3.81 | 3.90; 3.81; 3.72 |
| That for each Event, µs | 102; 102; 102 | 104; 102; 99 |
| The apiserver's cores | 2.80; 2.81; 2.75 | 2.74; 2.67; 2.65 |
| The nodes' cores, of 15 | 12.0; 12.0; 12.1 | 12.0; 11.9; 11.8 |
| Cores withheld, start-up included | 0.03; 0.07; 0.01 | 0.14; 0.02; 0.01 |

Bold misses the gate of 25 ms. Every renewal was stored, and none was forwarded.

**The gateway takes 9 to 11% more CPU than in f84e26c8, in every pair.** At 221207f6 the two were level. We did not divide the rise among the changes since.
The store's gain of 6 to 11% at that commit is gone too.

## The whole rollout, at the store

The command is [the last timing's](timing-221207f6.md#the-whole-rollout-at-the-store), with seed 1. Each run followed that build's run at the kubelet.

| | f84e26c8 | fc4a5772 |
|---|---|---|
| Thousands of events stored and delivered/s, of 150 | 137.8; 150; 150 | 131.2; 144.3; 148.8 |
| Get p99, ms | 138; 103; 150 | 151; 96; 89 |
| Write p50, ms | 111; 71; 81 | 168; 95; 93 |
| Write p99, ms | 393; 156; 238 | 350; 322; 305 |
| Delivery p99, ms | 418; 203; 350 | 461; 324; 295 |
| CPU for each event, µs | 62.2; 59.4; 61.2 | 71.2; 64.4; 66.1 |
| Quiet tenant's p99, ms | 90; 65; 89 | 168; 86; 81 |
| Pod delivery p99, ms | 55; 58; 58 | 54; 38; 43 |
| Lease write p99, ms | 11.6; 10.6; 10.8 | 12.4; 9.9; 9.9 |
| The store's cores | 16.8; 17.3; 17.6 | 18.5; 17.7; 18.5 |
| Cores withheld | 0; 0; 0 | 0.4; 0; 0 |

All runs held the gate and stored every renewal.

**The new build is slower than f84e26c8 here.** It stored fewer events in every pair, and never all of them. In the two pairs with nothing withheld it used 8% more CPU for an event, which is 5 µs.
Bulk replicas now save snapshots in a flood, which was measured at about 4 µs an event. That would explain most of it, but no run here had them off. No build met the aims of 50 ms to write and 100 ms to deliver.

## Storms of reads, with 600 nodes

This is fc4a5772 alone, with [the storms' command](storms-of-every-shape.md#method). The first two runs were side by side, each on half the machine, and the host withheld 0.47 cores. The third ran alone on one half, with 0.01 withheld.

| Storm | Most growth of an apiserver, % | Probes' lease p99, ms | All nodes' lease p99, ms | Healthy statuses' p99, ms | Administrator's p99, ms |
|---|---|---|---|---|---|
| The aim | 50 | 25 | | 2,000 | 500 |
| All pods | 18; 13; 10 | 22.8; 20.7; 24.1 | 90; 54; 85 | 152; 83; 183 | 37; 33; 37 |
| From the cache | 5; 3; 5 | 15.4; 23.9; 17.7 | 62; 142; 98 | 108; 163; 97 | 27; 54; 68 |
| In pages | 17; 21; 13 | 22.5; 24.2; 14.9 | 67; 97; 69 | 129; 149; 95 | 44; 70; 33 |
| By a label | 1; 1; 0 | **29.1; 34.8;** 12.4 | 141; 176; 68 | 211; 289; 83 | 62; 69; 40 |
| A custom resource | 11; 17; 27 | 17.7; **28.5;** 17.5 | 118; 102; 91 | 174; 116; 181 | 29; 50; 39 |
| From the store | 37; 42; 20 | 19.8; **28.2;** 19.8 | 82; 195; 165 | 160; 330; 209 | 49; 47; 34 |
| Small gets | 0; 0; 0 | **34.3; 25.9;** 14.2 | 124; 77; 111 | 118; 106; 145 | 65; 112; 121 |

No watch broke, no renewal failed or was forwarded, and no administrator's call failed. Each run kept the drill's promises, and missed its gate of 100 ms for the quiet tenant, at 111, 173 and 112 ms. No paging agent finished a list.

**The probes' lease p99 met its aim in all seven storms only in the run that was alone.** The other two missed it in 6 of 14. We cannot say whether the neighbour or the host did that, so it needs three runs alone.
The drill judges by the probes, which have a core to themselves. The other nodes share three cores with the agents, and saw 54 to 195 ms, though they used at most 1.5 of those cores on average. We did not divide that time.

## A bad rollout with 3,000 nodes

There was time for one run of each. The nodes hold about 138,000 watches, and offer 7,500 Events a second. The host withheld 0.02 cores. The runs took 628 and 419 s.

```sh
taskset -c 24-30 keyspace-gateway drill --json --nodes 3000 --pods 2 --mounts 10 --crashing 0.5 --longest-backoff 1s --case events+rollout:45s --recovery 150s \
  --apiservers 3 --control-apiservers 1 --apiserver-memory 40GiB --store-cpus 0-4 --apiserver-cpus 5-14 --control-apiserver-cpus 15-18 \
  --gateway-cpus 19-21 --controller-cpus 22-23 --probe-cpus 31 \
  --gateways 2 --direct events,leases    # or --gateways 0 --etcd bin/etcd
```

| | The aim | fc4a5772 | Split etcd |
|---|---|---|---|
| Events stored and delivered/s | 7,500 | **4,876** | **1,046** |
| The probes' lease p99, s | 0.025 | **0.94** | **2.0** |
| All nodes' lease p50 and p99, s | | 2.3; 6.4 | 1.1; 4.7 |
| Renewals forwarded | 0 | **27** | |
| Quiet p99, s | 0.1 | **6.9** | **10,** and 5% lost |
| Healthy statuses' p50 and p99, s | A p99 of 1 | **4.7; 26** | **5.9; 105** |
| Crashing statuses offered/s, and patches/s | | 2,126; 810 | 726; 186 |
| Unrelated Deployments' p50 and p99, of four, s | 5 | **22; 30** | **17; 115** |
| The undo, s | A quarter of etcd's | **61** | 114 |
| Administrator's p99 at the nodes' address, and at an apiserver, s | | 0.26; 1.3 | 2.4; 0.38 |
| Watches broken, and relists | | 0; 50 | 2; 0 |
| Watches closed, and statuses and Events overdue, when the drill stopped waiting | 0 | **105; 42; 5** | **135; 41; 7,969** |
| The largest apiserver's peak memory, GiB | | 5.1 | 11.9 |
| The nodes' memory, before and at its peak, GiB | | 14.5; 34.9 | 15.1; 21.5 |

**Both failed the drill, and Keyspace broke the promise of 100 ms even at the probes.** No renewal failed, and no node was marked. Neither had caught up within the 150 s, though both passed the final checks of watches and statuses.

**This run does not show where the time went.** Keyspace's report gives impossible cores: 70.4 for nodes that had 8, with 31.5 for the apiservers, 19.6 for the store, 10.9 for the gateways and 6.3 for the controller manager. That is a fault of the drill, which we did not trace.
Its 138,934 renewals are 463 s' worth, where the case and its recovery should take little over 200 s, and etcd's took 225. So the drill's own process probably stalled, and CPU of a longer time was counted into the 45 s. That puts the rates above in doubt too.
If all roles are inflated alike and the nodes' cores were full, the gateways used about 1.2 of their 3 cores, the store 2.2 of 5, and the apiservers 3.6 of 14. That points at the nodes' cores, but does not explain the probes, which had their own.
With etcd the report is plausible: the nodes used 5.5 cores, the apiservers 10.8, and etcd 3.8.

The next run should give the nodes about twice the cores, keep the drill's log and seconds, and sample each core from outside. [The causes](what-the-drills-nodes-cost.md#the-run-of-3000-nodes-that-measured-the-drill) were found since, and [the run was made again](where-a-rollout-waits.md#3000-nodes-on-one-machine).

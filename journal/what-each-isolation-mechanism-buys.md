# What each isolation mechanism buys

Each mechanism was taken out by a one-line patch, or for lanes by a cluster file, and runs with and without it alternated on one
virtual machine of 8 cores. The store had five cores and the generator three. The load was full size, 6,000 renewals and 150,000
events a second, so the store's cores were saturated on purpose. No run there holds the 10 ms gate: the generator itself was 4 to 6 ms
late at p99. Each figure is one run of 20 s, at 80f9c4d.

| Mechanism | Load | Lease p99 on, ms | Lease p99 off, ms | Flood stored/s on | Flood stored/s off |
|---|---|---|---|---|---|
| CPU priority | `bad-rollout` | 15.4, 13.4, 15.9 | 41.2, 31.7, 27.6 | 16,500, 16,600, 14,300 | 23,800, 21,400, 34,000 |
| Separate lanes | `bad-rollout` | 15.1, 12.5, 12.7 | 25.9, 23.6, 26.0 | 13,700, 16,700, 10,000 | 16,300, 26,400, 14,600 |
| Levels and flows | `lease-flood` | 29.4, 12.2, 11.0 | 651, 453, 350 | 41,900, 35,700, 52,900 | 42,500, 46,700, 82,000 |

- **CPU priority** halves the p99, and costs events 40% when there is no core to spare.
- **Lanes** halve it again (delivery: 14 to 18 ms against 34 to 44), and cost about 30%, partly since events then share a router's higher priority.
- **The fair queue** is the only one whose absence breaks the promise: without it 42, 39 and 14% of renewals were refused, and with it none. In
  `overload-crowd` with 200 namespaces a quiet tenant got 100% of its events stored with it, and 24 and 28% without.

## Disk pacing

| Setting | Lease p99 on, ms | Off, ms | Bulk on | Off |
|---|---|---|---|---|
| `BenchmarkSharedDisk`, disk capped at 125 MiB/s | 17.3, 14.6, 10.9 | 188, 177, 141 | 103 MiB/s | 124 MiB/s |
| `events-housekeeping`, one machine, 125 MiB/s, 1,000 renewals/s | 8.4, 7.7 | 8.9, 9.0 | 21,900, 26,000 events/s | 25,300, 28,800 |
| Three machines, 125 MiB/s each, expiry and a rebuild | 79 | 40 | 81,000 events/s | 58,000 |
| `events-housekeeping`, one machine, 30 MiB/s | 401, 83, 81 | 82, 397, 82 | about 16,700 events/s | the same |

Only the first row shows its worth. In the second and third rows we believe that cores or
the network ran out before the disk did; we did not measure the disk's load. The fourth was meant to make the disk the limit and was our
mistake: the pace has a floor of 32 MiB/s, above that cap. So a disk that slow is not protected.

A later drill did fill the disks: three machines, 125 MiB/s each, with snapshots of 350 MB beside the flood. With no pace and no steps, lease syncs waited up to 1.7 s,
the lease p99 was **224 ms**, and 93,000 events/s were stored. With them it was **15 ms**, and 101,000.

## Before anything isolated the network

Three store machines and two generators of 8 cores each, 3 ms apart, with all traffic of a machine passing through one tunnel process.
An idle lease p99 was 12 ms. The gate of 25 ms was missed in every run, and the promise of 100 ms kept, once barely. No renewal failed.

| Flood of 150,000/s | Lease p99 | Events stored/s |
|---|---|---|
| Alone | 31 ms | 85,000 |
| Disk capped, events expiring, a replica rebuilt | 79 ms | 81,000 |
| The same on a 1 Gbit/s link | 95 ms | 68,000 |
| The same, with the event replicas' socket buffers held to 128 KiB | 40 ms | 54,000 |
| `lease-flood`, 100,000/s, nothing capped | 46 ms | 97,000 of the flood |

The lease p99 is 25 to 35 ms while events merely fill the link, and 80 to 290 ms from the moment that a replica is rebuilt. Separate connections do not
help when the queue is in the link. The window even aims for 15 ms of queue, wherever that queue happens to be.

Small socket buffers bound what events can put in that queue, and did bring the p99 down. We did not keep them: the rebuild took 23 s, not 8, and
50,752 event writes timed out, where none had. What should work is a pace for bulk network bytes that follows the critical shards' round trips, as the
disk's follows their syncs; or marking critical packets, on networks that honour marks. [What we built](keeping-the-network-queue-short.md) is close to the first.

## Fairness failed on real processes, twice

- Two greedy tenants got 12 times the share of 200 others. A starved shard makes room in large batches, the queue of 20 ms emptied, and
  an empty queue admitted whoever asked, so shares followed arrival rates. The simulation had served smoothly; with a batch every 100 ms it showed
  shares from 1.1 to 15.1 MB. Spare room now hurries the virtual clock for everybody. Two tenants with 700 B and 7 KB values then got within 1% of
  each other, in two runs, where they had been 35% apart.
- The first version of that fix gave every flow more credit. A crowd that arrived after a single flood was born with 64 KiB each, ahead of the quiet
  tenants, 19% of whose events were then refused. Only flooding flows get the extra now.

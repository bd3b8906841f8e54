# Three stores against their links

The target was 80% of what the links allow, or all 150,000 events/s, with no relist. **It was met in two runs of five.**
[Performance](earlier-figures.md#on-separate-machines) has the method and the figures of 0544bf8. This page has the rest.

One 8-core client cannot play the whole rollout. Thirds of it on three clients would have given each watcher a third of the flood. So one client took all the
events and their one watcher, and two shared everything else. Each of those two also had a quiet tenant of 50 events/s, and its six watchers of all pods saw its own half.

## Beside 640632b

The builds took turns on the same machines, with the same generator. Seeds 501 to 505 are runs 1 to 5 of the manual's table.

| Seed | Slower link, MB/s | Stored and delivered a second | The same, for 0544bf8 | Write p99, ms | Delivery | Quiet tenant | Lease write | Pod delivery | Most cores withheld from a machine |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 501 | 56 | 100,576 | 141,137 | 385 | 553 | 528 | 123 | 758 | 1.2 |
| 502 | 56 | 91,830 | 147,218 | 692 | 692 | 741 | 24 | 2,179 | 2.0 |
| 504 | 44 | 65,789 | 133,433 | 342 | 399 | 243 | 20 | 131 | 1.9 |
| 505 | 66 | 110,940 | 131,080 | 975 | 979 | 557 | 35 | 94 | 1.3 |

Neither build relisted, timed out an event or gave a wrong answer. The hosts withheld a core or more in all four of these runs and in two of the new build's five, so the ratio flatters the new one.
In its run 503, 640632b had not stored the pods within the 12 s allowed, so those two clients never began. It stored 109,621 events/s without them.
Seeds 504 and 505 were added for that reason and for the new build's bad run, with 17 s allowed. No other run was made, but for a first one that warmed the machines' memory (117,028/s).

## What limited it

- In the new build's run 503 the host withheld 2.2 cores from a follower of the events, and status showed the shard degraded. The rate swung between 29,000 and 121,000 a second,
  with a write p99 under 160 ms after the first second. That looks like [the brake](braking-for-a-slow-follower.md), but its gauge was not read.
- In its run 501 the host withheld 3.1 cores from a client, whose generator was 46 ms late at p99. That client's leases broke the promise of 100 ms. The other client's had 17 ms.
- No store had more than 4.6 cores busy, over half of that in the kernel. The events' client had up to 5.7.
- The roofline counts two logs only. The leader also sends the watcher's feed, and the other shards use the same links. In runs 501, 504 and 505 the leader's machine
  sent 83, 91 and 76 MB/s, where the probe had got 142, 123 and 96 out of it.
- The probe lasts 1.5 s, half a minute before the flood, and the same link gave 41 to 75 MB/s from one run to another. The roofline is no more exact than that.
- During seeds 501 to 503, [the fault check](checking-separate-machines.md) was running on seven other virtual machines, which may have shared hosts with these.

## With the relay

[Relaying](relaying-the-log.md) changes the roofline to the slowest of four links, each crossed once. Every run on one set of six machines, in order:

| Build | Slowest link, MB/s | Stored a second | Write p99, ms |
|---|---|---|---|
| About 0a0716a, probing the stores' links only | 48, 56, and one not read | 135,000, 142,000, 119,000 | 186, 148, 188 |
| The same build as the last of those | 40, for one of two | 122,000, and one whose output was cut | 172 |
| 5a4e83f, the manual's table | 38, 36, 49 | 127,000, 84,000, 91,000 | 147, 244, 185 |
| The same with a log of each round | 38 | 84,000 | 249 |
| bf0414c, before the relay | 42 | 93,000, with 949,000 more unsent | 3,539; delivery 23 s |

One more run started out of step, by a fault of our script, and we lost the output of another. All these builds but bf0414c had the [allowance for stalls](credit.md), which has since gone, so
**the manual's table is not from the final code**. Twenty-nine more virtual machines began a flood of their own after the second run, and may be why the later ones are lower. We did not prove it.
In the slow runs a write took 45 to 60 ms, of which 12 were at the leader. So the time went between the flood's client and the stores, where the probe also found the slowest link.
The single client is the weak point of this method: it sends the whole flood and takes it all back through one tunnel.

The manual's earlier table, from 0544bf8, had 141,137, 147,218, 65,919, 133,433 and 131,080 on other machines, whose slower links carried 41 to 67 MB/s each while two were in use.

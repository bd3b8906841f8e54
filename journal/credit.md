# Credit, in place of the leader's window

## The problem

[The window](the-leaders-window.md) had grown to 233 lines and two dozen constants. It stepped every 10 ms on latency, routers heard every 50, and its tests passed by their
seed (6 of 30 failed, and 25 with the real delay). The brake's sleeps, the disk's pace and the sockets' all looked to it like slow hardware.

The root of it: a window that is *adjusted* by latency is an integrator, and an integrator with delayed feedback swings. Each swing had been given a rule.

## The design

Credit is *computed*: the delivery rate times a target time. While the shard is the bottleneck its rate does not depend on the credit, so there is a fixed point and
no loop to be late. While it is not, writes take less than the target, and the product is more than what is outstanding, so it grows by that ratio each round.

That fails in one case: a shard whose round trip is over the target even when empty, where the credit shrinks to nothing. So the target is at least three empty
round trips, and the one estimate left is that of the empty round trip.

| Question | Options | Choice |
|---|---|---|
| Who computes it | Each router by itself needs no messages. But one that comes late takes the others' queue for the empty round trip, aims for three times that, and starts a race. Not built | The leader |
| Who times the round trip | The leader does not see the way to and from a router, or the router's wait for a core | Routers, in a 5-byte frame that rides with their writes |
| How routers hear | Beacons, 40 ms apart | A frame that rides with the answers, when it has changed by a sixteenth |
| Dividing it | By waiting flows alone leaves credit with routers that have no use for it. By use alone, any split is a fixed point | Three quarters by use, and a quarter by flows. It converges on the flows' shares |
| A slow follower | Capping the credit cannot cap a rate: 64 KiB at a round trip of 0.5 ms is still 128 MB/s | The grant has a rate too, which routers keep to. The estimator is the brake's. What is held back now waits in the fair queue, and not in the leader |

## What the model found

`credit_test.go` has two routers, a network, a group commit with one sync in a hundred ten times as slow, and the real delays. Figures are the worst of 32 seeds.

| Version | 2 ms sync, aiming for 3 ms | 10 ms sync | A third of syncs wait 100 ms for a core |
|---|---|---|---|
| An empty shard is one where this round's rate times its round trip is small | 94% at 22 ms | 87% at 84 ms | 52% |
| The rate is the third best of eight, not the second | 94% at 20 ms | 86% at 70 ms | 49% |
| "Empty" goes by the filtered rate | 89% at 10 ms | 79% at 50 ms | **8%** |
| The mean round trip in place of the least | 90% at 13 ms | 84% at 56 ms | 38% |
| Long trips count four times as much as short ones. **Kept** | 89% at 11 ms | 82% at 58 ms | 48% |

We blamed the first rows' latency on the rate filter, and changing it did next to nothing. The cause was that a round with a stall in it has a low rate, so it looked empty,
its loaded round trip was believed, and the target doubled.

The old window's one seed gave 85% or more on slow disks and 65% when starved, so **the model says that credit gives up some throughput there**. The new tests' bounds
are set by the worst of those 32 seeds. On a quick disk it is 93 to 100% at 14 to 15 ms for every seed.

## The target time

Events and leases only, 300,000/s offered, on the rig at 1 Gbit/s, before values were packed in the routers. One run each.

| Target | Stored/s | Quiet p99 | Lease p99 |
|---|---|---|---|
| 8 ms | 155,000 | 25 ms | 7.1 ms |
| 15 ms | 175,000 | 33 ms | 8.8 ms |
| 22 ms | 182,000, which fills the leader's link | 48 ms | 9.2 ms |

The quiet tenant's p99 is a little over twice the target. At 22 ms it was 52 to 56 ms in three other overloads, so bulk shards **aim for 20**. Under the whole rollout 30 ms gave it 62 ms, and 40 ms gave it 99.
The old window's "patience", which tripled the target while little was refused, is gone: it was why the quiet p99 was 0.2 to 0.5 s under a mild overload.

## A flood's first second

The steady p99 on the rig was about 20 ms, but that of the first second was 106 to 121 ms, against 57 to 71 with the old window. We suspected the missing dictionary, and then the
disk's starting pace. A log of every round showed the credit: it *fell* from 512 to 208 KiB in the flood's first round, since that round had begun idle and so had a low rate, and
a router holding writes back had ended the resting floor. It then took 250 ms to reach 1.8 MiB, because fresh memory and learning kept round trips near the target.

The credit is now never cut by more than the round trips exceed the target, and rests at 100 MiB/s times the target.

## The mechanisms that went

| Removed | Its A/B |
|---|---|
| The window, its patience and beacons | Above, and the quiet tenant's p99 in `overload`: 199 ms before, 72 after (one run each) |
| The brake's sleeps | `TestSlowFollowerDoesNotDelayAFailover` passes with the rate in the grant. Not timed apart |
| Narrowed client windows, and pacing by class | [The network's queue](keeping-the-network-queue-short.md#priority-by-what-a-socket-carries) |
| Held refusals | **A loss.** With clients that retry at once, the quiet p99 went from 197 to 512 ms, with refusals at 420 and 465 ms (one run each; both miss their targets). It was a control loop on pings, and no Kubernetes client retries that way. It is in 640632b, as `rpc/server_brake.go` |
| Routers' low priority beside clients | Not timed apart |

## A very slow network

`TestSlowNetworkKeepsItsLeader`, with round trips of one to two seconds, refused writes in one long run, and then in six copies of six. A log of the grants showed the credit at its floor for
round after round. A sample could raise the empty round trip to only four times the target, and each round took two seconds, so from 3 ms it was a dozen seconds' climb. The model's slowest
path was 40 ms. 
| Tried | Result |
|---|---|
| Believe a long trip once two rounds in a row have had it | One copy of six still failed, probably because the credit had already collapsed |
| That, and a floor of 512 KiB while trips are over 250 ms, with "empty" judged by that floor | Ten of ten passed, but the model of a 50 ms disk went to 575 ms in one seed |
| The floor alone | Ten of ten passed, but the starved model fell to 37% in one seed, since its rounds no longer counted as empty |
| The floor alone, over 500 ms and while trips are twice the target. **Kept** | Nine of ten copies passed, run at once beside other tests. In the tenth, routers took the slow leader for unreachable and moved it, and 144 writes timed out. That is not fixed |

The model's bounds hold for its four standing seeds. With `-seed` 1 to 7, two of those 28 seeds missed one before this change, and three after.

## A shard that was half idle, and refused half the flood

On a host that withheld two cores, the rig stored 70,000 to 130,000 of 150,000 events/s with no link full and no store over two thirds busy. A log of every round showed why.
Credit is the rate times 20 ms. An entry passes a dozen stages whole, and with only two entries under way a write also waited 7 to 40 ms to be proposed. On slow cores the round trip reached the
target with nothing queued at any bottleneck, and so the credit stopped growing.

Two changes, switched by the environment in one build. Each cell lists three seeds, of 4 s each, on a quiet machine. [Relaying](relaying-the-log.md) was in its second version, whose trap gives the three low peaks.

| | Routers on the stores, thousands stored a second | 330,000/s offered |
|---|---|---|
| Neither | 121, 137, 138 | 316, 189, 159 |
| **The target allows for stalls**: 12 ms more than the usual round trip exceeds the quickest, up to 80 ms | 136, 136, 140 | 319, 315, 189 |
| **Batches of 64 KiB overlap**, and no longer wait for one of two entries to be applied | 130, 109, 137 | 317, 315, 316 |
| Both | 145, 127, 138 | 319, 319, 317 |

The first column cannot tell them apart: those stores are out of cores. In the model, where each of three stages stops for a sixth of its time, the first change takes the rate from 71 to 79% of capacity at stops of 30 ms,
for a delay of 49 ms in place of 30, and changes nothing without stops. We first guessed that stalls were the whole cause. The model's small gain is what sent us to look at the batches.
We have no clean A/B on a noisy host, since its noise changes from one run to the next by more than the effect.

**The allowance for stalls (dd9852a) was removed.** Where a shard is really short of cores, waiting for one *is* the queue. In `overload`, in two alternating pairs, it doubled the quiet
tenant's p99 (194 and 151 ms against 85 and 78) and stored less (50,000 and 43,000 against 55,000 and 49,000). Only the model ever showed a gain. The overlap stays.

### The first second, again

A router that had sent nothing started with 256 KiB beside its neighbour's 2 MiB, and since credit is divided mostly by use, took 150 ms to draw level. Its writes were the p99.
A resting shard now gives each router at least an equal part, from its first write. The first second's p99 was 86 to 119 ms before, and 47 to 99 after (five quiet runs and twelve, with the routers' lock and the index changed between them).

| Also tried | Result |
|---|---|
| Twice the resting credit | First second 57 to 68 ms against 56 to 98 (six runs each), but the quiet tenant's p99 in those two seconds rose from about 30 to 42 ms, and a surge into a narrow link would queue twice as long. Not kept |
| Count a router that holds writes back as having sent up to twice as much (d7a28f9) | In the model a late router had 39% of the credit after 130 ms, against 24%. The rig's host was too noisy to show anything, and one seed of the starved model passed its bound of 500 ms. Reverted |

### What the overlap may cost a shard that has one core

On the final code `overload` stored 63, 81 and 82% of its capacity, and `overload-crowd` 63, 74 and 66%. On bf0414c they had stored 98 and 83% (one run each), and with the allowance for stalls 96% (on 16 cores).
We tried to find the cause with runs of 8 s, which turned out too short to reach the overload, and gave only the capacity:

| Build | Capacity, thousands a second |
|---|---|
| Final | 21, 29, 35 |
| Without the relay | 26, 42, 40 |
| Without the overlap | 38, 47, 46 |
| bf0414c, which has neither | 21, 29, 43 |

More and smaller commits would cost a starved core most, so the overlap is the suspect. But the last row is as low as the first, so this is **not settled**. Next: full-length runs, with batches that overlap
only while the applier is idle.

The manual's table before these runs, on 16 busy cores with the allowance, as stored share, refusal p99 and quiet p99: `overload` 96%, 86 ms, 213 ms; `overload-shares` 95%, 61, 195; `overload-crowd` 96%, 631, 770;
`overload-retry` 81%, 762, 930. The second and the last were not run again.

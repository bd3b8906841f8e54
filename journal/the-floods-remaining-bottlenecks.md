# What holds the floods now

The aims for the whole rollout are 30 µs for an Event, 40 ms to write and 80 to deliver. Encrypted, the aim is 85% of what the links allow. **This entry measures, and changes neither load.** [Its last section](#the-five-aims-of-cost) says where each aim of cost stands.

**Method.** `scripts/compare-drill.sh rollout encrypted` on a quiet machine of 32 cores, three runs each, before [snapshots in floods](bounding-a-floods-replay.md#beside-the-lease-gate). No answer was wrong, and all held the lease gate.
Stages are the means of the servers' own metrics.

## The rollout: the clients' machines are full

20 s of flood stored 117, 142 and 141 thousand Events a second, at 77, 67 and 66 µs, with a p99 of 385 to 522 ms. The host withheld 0.4 to 0.7 cores.

| | Limit | Three runs |
|---|--:|---|
| The first client's cores, with its routers | 9 | 8.4, 8.4, 8.4 |
| The busiest store's cores | 4 | 2.9, 2.8, 2.8 |
| The busiest link, MB/s | 119 | 76, 81, 81 |
| The generator's own p99 of lateness, ms | 0 | 196, 69, 94 |
| A get at its router, ms | | 46, 40, 34 |
| A swap at its router | | 96, 77, 66 |
| Of that: waiting for credit | | 45, 31, 21 |
| Gathering; committing | | 2, 2, 2; 13, 7, 6 |
| Waiting to be applied, and that | | 15, 18, 12 |
| The network, and waiting to be read | | 13, 11, 11 |

The generator alone is later than the aim of 40 ms, so this machine cannot show that aim met. The store's own part is next: a write waits 12 to 18 ms for the leader's one applier, which lengthens the round trip, and so the wait for credit.
We had not seen that before the times by stage. Why it waits, with a core of its machine idle, is the next thing to trace. The applier also sends the answers.

A new profile of the event routers, at 25,000 a second, is as flat as [before](what-a-router-spends.md): system calls 22%, packing 11%, unpacking 7%. A sync that wakes no monitor [would save a few percent at most](gathering-ordinary-loads.md#round-4-a-sync-that-blocks-no-thread).

## Encrypted: the stores' links, unevenly

These floods lasted 8 s, of which the rate takes about 3 to rise.

| | Limit | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|--:|
| Thousands stored and delivered a second | [80, or 60 for seed 2](values-that-a-router-holds.md#the-roofline) | 51 | 52 | 72 |
| Share of that | | 63% | 86% | 90% |
| MB/s out of the three stores | 119 each | 73, 101, 110 | 97, 110, 107 | 97, 111, 109 |
| Share of all three links | | 80% | 88% | 89% |
| The busiest store's cores, of 4 | | 2.2 | 2.4 | 2.4 |
| Committing, ms | | 30 | 27 | 29 |

Two seeds of three reach the aim. In the first, one link was a third empty while another was full, so its roles were badly dealt. We did not find which role, and tried no change.

## The five aims of cost

**None is met.** Each was to be met, or to go through three rounds of profiling and change, and have what still holds it measured. A figure is of the latest runs that its link gives.

| Aim | f84e26c8 | Latest | Rounds | What holds it |
|---|---|---|---|---|
| The rollout's p99: 40 ms to write, and 80 to deliver | 148 to 334; 218 to 367 | [238 to 336; 328 to 471](a-floods-history-stays-in-memory.md#measured) | [Gets by key](gets-by-key.md), [gathering](gathering-ordinary-loads.md#on-a-quiet-machine), [snapshots](a-floods-history-stays-in-memory.md) | The first client's machine has 8.2 to 8.4 of its 9 cores busy, and the generator alone is 32 to 51 ms late at its p99. Then 10 to 18 ms of waiting for the leader's applier |
| 30 µs for a get and swap | 59 to 61 | [61 to 64](a-floods-history-stays-in-memory.md#measured) | [Gathering](gathering-ordinary-loads.md#the-flood), [snapshots](a-floods-history-stays-in-memory.md), [huge pages](huge-pages-for-the-heap.md) | The routers alone take 33 µs: system calls 15%, packing 13%, unpacking 8%, prefetching 6%, the cipher 5%, and the rest in many small parts. The leader takes 13, and each follower 6 or 7. No local change halves that |
| Stock clients on six cores: all 60,000 a second | 21,000 to 31,000 | [23,000 to 35,000](gathering-ordinary-loads.md#on-a-quiet-machine) | [Two trials](where-six-cores-go.md#two-trials), [gets by key](gets-by-key.md#floods-on-that-machine), [gathering](gathering-ordinary-loads.md#on-a-quiet-machine). None gained beyond the noise | Leases, pods and nodes take 3.2 to 3.6 cores, and the flood would need 3.5. The lease gate is missed too |
| The ordinary load: two fifths of etcd's CPU | Three quarters | [Three fifths](gathering-ordinary-loads.md#on-a-quiet-machine) | [Four](gathering-ordinary-loads.md), of which two were kept | The number of commits. Each costs wake-ups, and each fewer costs delay |
| Encrypted: 85% of what the links allow | 51,000 to 75,000 a second | [63, 86 and 90%](#encrypted-the-stores-links-unevenly), for three seeds | [Held values](values-that-a-router-holds.md), [sharing full links](sharing-full-links.md), and [the relay](relaying-the-log.md). **All are older than f84e26c8, and none has followed** | For the seed that misses, one store's link is a third empty while another is full. We did not find which role is badly placed |

So the first four have had their rounds. The last has not, since the aim was set.

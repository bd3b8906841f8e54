# What holds the floods now

The aims for the whole rollout are 30 µs for an Event, 40 ms to write and 80 to deliver. Encrypted, the aim is 85% of what the links allow. **This entry measures, and changes neither load.**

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

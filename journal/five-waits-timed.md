# Five loads in which one client could delay another

These are the loads that [gets by key](gets-by-key.md), [small reads](small-reads-beside-wide-ones.md) and [swaps on a full link](swaps-on-a-full-link.md) set out to cure. Some had been timed only once, or on busy cores.
Here each ran three times or more on a machine of 32 cores that ran nothing else. Four loads ran at a time, on eight cores each, and a load's stores, routers and clients all shared its eight.
The build was fb586d24's code. Times are in ms. The column for f84e26c8 is from earlier runs elsewhere.

| Load | f84e26c8 | Aim | Now | etcd 3.7.4 | |
|---|---|---|---|---|---|
| 32 routers lose 0.5% of their packets: median of a get and swap | 23 | etcd's, which was 2.4 | 2.9, 2.7, 2.8 | 3.0, 2.7, 2.9 | Level with etcd. Neither shows 2.4 here |
| Their p99 | 104 | etcd's | 6.0, 4.8, 6.1 | 57, 4.5, 57 | Met, but for 0.3 in one run |
| Another apiserver's machine is sick: a healthy one's p99 | Up to 2,000 | 10 | See below | | **Missed on stripes,** for two faults of three |
| Three busy Node.js clients | Lose their leases | Keep them | All kept, in three runs | | Met. This load does not time other clients |
| Small reads beside wide ones: median; p99 | 1,000 to 2,000 | 50 | 4, 5, 5; 16, 16, 18 | | Met |
| Renewals in a flood of swaps: p99 | 245 | 25 | 18.1, 16.8, 18.2 | | Met, and none failed |

The healthy apiserver's p99 for a get and its swap:

| The other apiserver | Leases, on a plain shard | Pods, on four stripes | etcd's pods |
|---|---|---|---|
| Is well | 6.9, 4.8, 5.5 | 8.5, 8.0, 7.2 | |
| Loses a fifth of its packets | 6.8, 6.9, 6.5 | 8.2, 8.2, 8.1 | 5.6, 5.1, 5.7 |
| Has a full link | 8.2, 7.8, 8.2 | **12.9, 10.1, 10.9** | 6.6, 5.2, 6.6 |
| Pauses for 0.1 s in every 0.2 | 9.7, 8.5, 8.2, 7.7, 8.2, 8.1 | **15.9, 15.2, 13.4, 13.0, 14.0, 13.3** | 7.5, 7.2, 7.2 |

The full link had met the aim [before](the-last-packet-of-a-call.md#measured), with 7.6 to 9.5. Here its TCP stream shares the eight cores, and the median rises too, from about 4.6 to 5.6.

## The pausing apiserver

**A wrong guess.** After each pause the other sends twenty calls at once. We supposed that this raises the crowd for which a stripe and its ordering group wait, 2 ms each.
`trials/shorter-gathering-on-stripes.patch`, which applies to fb586d24, shortens those waits while CPU is not short. The four forms ran side by side, six times each, and took turns on the cores.

| Gathering | Pods' p99: median of six | Range |
|---|--:|---|
| As it is | 13.7 | 13.0 to 15.9 |
| None at the ordering group | 13.0 | 11.8 to 16.1 |
| A quarter, there and at the stripes | 13.1 | 12.0 to 17.2 |
| None at either | 13.7 | 12.1 to 15.7 |

That is less than the runs differ, so it was not kept. One doubt remains: the rig uses about half its cores, which counts as a partial shortage, so the trial removed only part of the waits. We did not read that gauge.

**What is left** looks like the burst's own work. It adds 2 ms to etcd's p99, 3 to a plain shard's and 6 to that of stripes, where a call passes two groups twice. And on ten cores the same load took 10.3 to 12.8.
That is inferred, and not traced. The next run should give each machine cores of its own, since the sick machine's clients and routers now take the healthy one's.

# What the fixes cost, all together

The release 29af93a against 87eb457, which has the holds that let a read settle every time-out, and most other fixes since. The two ran alternately, three times each,
on 32 idle EPYC cores. Times are milliseconds, in the order of the runs.

| Drill | Figure | 29af93a | 87eb457 |
|---|---|---|---|
| `rig --seed 7`, a flood of 15 s | Event write p99 | 81, 62, 55 | 69, 55, 75 |
| | Event delivery p99 | 98, 90, 73 | 76, 71, 99 |
| | Lease p99 | 10.3, 12.2, 10.3 | 10.1, 9.9, 11.4 |
| `events-no-quorum` | Lease p99 | 6.0, 5.4, 5.9 | 5.5, 5.8, 5.5 |
| | Event p99 | 148, 20, 65 | 51, 183, 96 |
| `overload` | Lease p99 | 5.2, 5.3, 5.2 | 5.3, 5.2, 5.2 |
| | The quiet tenant's p99 | 71, 67, 71 | 63, 90, 102 |
| | Events stored, in thousands | 700, 861, 736 | 1,022, 861, 1,026 |

Every run passed, and the rig stored every event and renewal. Each build first had one run of the rig that was not counted: 379 ms with refusals for the old, and 156 ms for the new.
The host withheld 0.3 to 1.7 cores in the rig's runs.

Only the quiet tenant's p99 may have moved by more than the runs differ among themselves. Both builds are slower here than the figures in the manual, which were taken with a longer flood on another host.

## Again, with the later fixes

The release 29af93a against 02d4cd1. The two ran alternately, the release first, three times each, on 32 idle EPYC cores. Each run was the README's headline measurement,
with seeds 7, 8 and 9, and then the lease promise through real apiservers, which takes 55 to 57 s. Times are milliseconds, in the order of the runs.

```sh
keyspace drill rig --seed 7 --duration 20s
go -C conformance/kubernetes test -v -count=1 -run 'TestPromise$' . -full
```

| Measurement | Figure | 29af93a | 02d4cd1 |
|---|---|---|---|
| The rig | Events stored/s | 149,946, 149,929, 149,945 | 149,917, 149,936, 149,955 |
| | Events delivered/s | 149,877, 149,919, 149,919 | 149,860, 149,908, 149,901 |
| | Event write p99 | 40.7, 41.7, 31.7 | **103**, 19.8, **50.9** |
| | Event delivery p99 | 46.6, 52.0, 41.2 | **120**, 45.3, 57.6 |
| | The quiet tenant's p99 | 22.1, 18.8, 16.9 | 27.5, 16.5, 19.7 |
| | Pod write p99 | 13.9, 11.1, 10.4 | 16.8, 12.0, 12.4 |
| | Pod delivery p99 | 23.3, 17.7, 16.5 | 28.9, 18.4, 18.3 |
| | Lease p99 | 8.6, 7.5, 7.2 | 11.3, 7.6, 7.9 |
| | Cores that the host withheld | 0.39, 0.03, 0.01 | 0.69, 0.02, 0.06 |
| `TestPromise`, the flood | Lease update p99 | 11.6, 11.7, 13.0 | 13.3, 12.9, 11.6 |
| | Lease updates that took the store over 25 ms | 0, 0, 0 | 0, 0, 0 |
| | p99 of Events through apiservers | 194, 199, 203 | 244, 203, 202 |
| | Events stored directly, in thousands | 5,932, 5,917, 5,516 | 5,191, 5,720, 5,501 |
| `TestPromise`, no quorum | Lease update p99 | 13.9, 12.7, 14.4 | 15.6, 13.0, 13.2 |
| | Lease updates that took the store over 25 ms | 0, 1, 0 | 1, 0, 1 |
| Both together | The machine's CPU seconds, load included | 1,459, 1,403, 1,417 | 1,534, 1,446, 1,471 |

The rig stored every renewal, and had no refusal, time-out, relist or wrong answer. `TestPromise` passed all six times: each phase had about 10,000 Lease updates,
all succeeded, and none took an apiserver over 100 ms. One earlier run of the rig, on 29af93a, warmed the machine and is not counted. Its p99s were 69.1 ms for the write, 91.1 ms for delivery and 10.6 ms for leases.

Bold misses an aim: 50 ms for an event's write, or 100 ms for its delivery. The new build missed one in two runs, and the release in none that counted.
But the new build also had the fastest writes, and the builds' ranges overlap for every rate and p99, so the figures in the README and the manual stay.
Three runs cannot rule out a small cost. In every pair the new build used 3 to 5% more CPU, had slightly higher p99s for pods and leases on the rig, and stored fewer of `TestPromise`'s direct events.

## Again, with failed swaps and gets of `health` as ordinary reads

The release 29af93a against c6d39d4, with the same commands, seeds and order, on 32 idle EPYC cores. Times are milliseconds, in the order of the runs.

| Measurement | Figure | 29af93a | c6d39d4 |
|---|---|---|---|
| The rig | Events stored/s | 149,891, 149,930, 149,905 | 149,924, 149,914, 149,939 |
| | Events delivered/s | 149,773, 149,903, 149,905 | 149,901, 149,884, 149,895 |
| | Event write p99 | **52.7**, 22.0, **50.9** | **61.4**, 39.7, 39.7 |
| | Event delivery p99 | 78.8, 44.3, 64.0 | 82.9, 53.2, 63.7 |
| | The quiet tenant's p99 | 21.4, 16.2, 25.6 | 23.8, 20.9, 18.7 |
| | Pod write p99 | 14.4, 11.0, 14.1 | 16.1, 12.5, 13.1 |
| | Pod delivery p99 | 28.0, 17.4, 20.9 | 25.9, 19.5, 20.0 |
| | Lease p99 | 9.0, 7.3, 9.5 | 8.6, 7.8, 8.1 |
| | Cores that the host withheld | 0.07, 0.02, 1.49 | 0.12, 0.03, 0.04 |
| `TestPromise`, the flood | Lease update p99 | 11.3, 12.1, 15.0 | 12.0, 13.5, 14.6 |
| | Lease updates that took the store over 25 ms | 0, 0, 0 | 0, 0, 0 |
| | The slowest of 28 probes of apiservers | 20, 19, 20 | 99, 120, 180 |
| | p99 of Events through apiservers | 272, 199, 232 | 205, 209, 294 |
| | Events stored directly, in thousands | 5,674, 5,491, 5,211 | 5,448, 5,141, 4,673 |
| `TestPromise`, no quorum | Lease update p99 | 13.8, 14.7, 16.4 | 14.0, 15.1, 14.6 |
| | Lease updates that took the store over 25 ms | 0, 1, 0 | 0, 1, 0 |
| | The slowest of 28 probes of apiservers | 36, 19, 15 | 547, 513, 522 |
| Both together | The machine's CPU seconds, load included | 1,474, 1,454, 1,511 | 1,548, 1,516, 1,521 |

The rig stored every renewal, and had no refusal, time-out, relist or wrong answer. `TestPromise` passed all six times: every Lease update and probe succeeded,
and no update took an apiserver over 100 ms. Each build first had one run of the rig, with seed 6, that is not counted. The p99s for the write, delivery and leases
were **78.8**, 91.1 and 11.0 ms for the release, and **75.3**, 94.2 and 8.8 ms for the new build. Bold misses an aim, as above.

The apiservers' `/livez` and `/readyz` are clearly slower: the slowest took 0.1 to 0.2 s in the flood, and over 0.5 s with no quorum. These runs do not show which change did that.
In every pair the new build also used 1 to 5% more CPU, and stored 4 to 10% fewer of `TestPromise`'s direct events. The ranges overlap for every other rate and p99 in the table.
Neither load was chosen to make swaps fail, so this does not measure what a failed swap costs.

The new build's counted runs are all within the ranges of the first row in docs/performance.md. Their medians for the write, delivery and leases are 39.7, 63.7 and 8.1 ms,
above the README's 24, 48 and 7.9 ms. So are the release's, at 50.9, 64.0 and 9.0 ms. No figure on either page is shown to be untrue, and their other figures were not measured.

## At the end

The release 29af93a against 78f442b, alternately, the release first, three times each, on 32 idle EPYC cores: `keyspace drill rig --seed 7 --duration 20s`. Times are milliseconds, in the order of the runs.

| Figure | 29af93a | 78f442b |
|---|---|---|
| Event write p99 | 19.7, 41.5, 31.7 | 35.8, **56.6**, **84.0** |
| Event delivery p99 | 39.9, 79.9, 98.8 | 78.8, 70.7, **119** |
| The quiet tenant's p99 | 16.5, 19.1, 16.8 | 20.1, 23.8, 20.7 |
| Pod write p99 | 11.9, 13.2, 12.7 | 13.9, 14.5, 14.4 |
| Lease p99 | 9.2, 10.4, 8.2 | 8.9, 9.8, 8.4 |
| The machine's CPU seconds, load included | 489, 512, 508 | 517, 547, 548 |

Every run passed and had no refusal. The host withheld under 0.1 cores. Each build first had one run that is not counted: the release's write p99 was 324 ms with 2.7 cores withheld, and the new build's 50.7 ms.

The lease p99 has not moved. In every pair the new build used 6 to 8% more CPU, and its events' write p99 was higher. That p99 has now been above the README's 24 ms in eight of the nine counted runs of the last three builds, so the headline was measured again.

That used the README's own method: seeds 7, 8 and 9, in this order, and otherwise as above.

| Figure | 29af93a | 78f442b |
|---|---|---|
| Event write p99 | **57.1**, 34.0, 23.6 | **59.4**, 21.1, 35.3 |
| Event delivery p99 | 72.7, 47.6, 46.8 | 72.2, 43.3, 42.5 |
| The quiet tenant's p99 | 21.9, 19.1, 16.6 | 23.8, 17.9, 21.9 |
| Lease p99 | 9.9, 7.5, 7.3 | 9.5, 7.2, 7.4 |
| The machine's CPU seconds, load included | 552, 480, 484 | 552, 499, 511 |

Every event and renewal was stored, with no refusal, relist or wrong answer. The host withheld at most 0.17 cores. In the uncounted first runs, with seed 6, the release's write p99 was 279 ms, with refusals, and the new build's 47.9 ms.

The README now has the new build's medians, 35, 43 and 7.4 ms, for 24, 48 and 7.9. The release's medians here are 34, 48 and 7.5 ms, so the old headline was a good day's.
With seed 7, in this section's two tables, the new build missed the write's aim of 50 ms in three runs of four, and the release in one.
The other rows of docs/performance.md were not measured again.

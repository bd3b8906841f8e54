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

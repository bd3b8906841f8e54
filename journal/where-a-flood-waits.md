# Where a flood waits

**Problem.** Six cores store under 100,000 events a second, and the rollout's p99 is far above its aim of 40 ms. Profiles are flat: no function of ours has 3% of the samples. So we timed each stage, and read the kernel's run queues.
No default changed as a result. All figures are of single runs of 5 to 8 s.

## The stages

These are medians and p99s in ms. The routers' figures are those of the busier one.

| | Six cores, 110,000 offered | The rollout |
|---|---|---|
| A get waits for its batch | 0.8; 24 | 1.3; 45 |
| The batch, as the router sees it | 69; 151 | 82; 165 |
| Of that, the leader waits for its round to pass and commit | 58; 139 | 53; 117 |
| A router releases a round, having pinged its clients | 3.9; 63 | 13; 69 |
| An entry commits | 9.4; 38 | 6.0; 29 |
| It is applied | 7.2; 63 | 3.2; 21 |
| A swap waits in the router | 17; 139 | 4.6; 58 |
| It is at the shard | 41; 90 | 29; 90 |
| That router's threads which wait for a core, on average | 3.3 | 3.2 |

So the time goes in waiting for cores, at each of a dozen steps. On the rig, the first client had 8.2 of its 9 cores busy in another run, and the generator alone sent its slowest hundredth 86 ms late.

## Six cores are not all at work

While those threads waited, 0.7 to 1.1 cores were idle. A trace of the scheduler on two cores showed threads waiting up to 20 ms on one while the other went idle again and again.
The lease shard also takes 1.4 to 1.7 cores beside the flood, where it takes 1.1 alone. We placed the processes by hand, with 100,000 events offered a second:

| Event processes | All others | Thousands stored a second | Lease p99, ms |
|---|---|---|---|
| As they are | As they are | 93, 66 | 9.2, 10.0 |
| Three threads each, with 0.9 cores withheld | | 60 | 14.2 |
| Niceness 4, not 10 | | 87 | 11.6 |
| Both | | 66, 73 | 12.0, 10.8 |
| Three threads, off the first core | | 69 | 9.5 |
| The same | On the first two cores | 74 | 14.2 |
| Three threads | The same | 73, 54 | 15.1, 38.9 |
| Three threads, on the last four cores | The same | 49 | 34.6 |
| On another machine: two threads each | | 74 | 9.2 |
| There: three threads, and time slices of 0.7 ms | | 87 | 9.9 |
| There: three threads, off the first core | On the first core | **100** | **72.7** |

The last row had a median of 46 ms, not 205, and under six times the load it stored 68,000, not 45,000. We took that for a gain from keeping the classes apart.
The other rows suggest that the events had only taken the CPU that the leases need. What is left is a cheaper renewal, of which [two prototypes](what-a-renewal-costs.md) each saved a ninth.

## On the rig

| Load | Result | Cores withheld |
|---|---|--:|
| The rollout | 150,000 stored, at a p99 of 330 ms, and 177 for the quiet tenant | 0.2 |
| That, with four threads for bulk processes and three for normal ones | 146,000, at 358 ms and 111. Not kept, since flat out a router needs 3.9 cores | 0.3 |
| The event leader is killed | No write for 171 ms, and a shortfall worth 0.98 s | Not noted |
| It is paused | 256 ms, and 0.76 s | 0.2 |
| Flat out | 193,000, and 202,000 to 214,000 in the last four seconds. The leader sent 108 MB/s, and the first client had 7.0 cores busy | 0.1 |

All but the first row had [the extra rounds](a-window-for-a-flood.md#not-kept) that were then removed. Having followers send the values of gets is still untried.

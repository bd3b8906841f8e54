# A flood of swaps on the lease shard takes renewals past 100 ms

**Found by** repeating the independent test in which a flood of swaps had renewals refused. **Open**, with no marked test.

The cluster and its load shared eight cores, while other tests used the same disk. 1,000 renewals a second ran beside about 20,000 offered swaps, of which about half were stored. Every renewal was stored.

| Build | Renewals' p99 in the flood's three periods, in ms |
|---|---|
| 1b3e25a | 56, 153, 46 |
| | 72, 166, 78 |
| 092be6c | 50, 63, 103 |
| | not noted, 90, 79; one renewal took 2.1 s |
| | 139, 162, 112 |

That test judges the last period, so it failed in two of the newer build's three runs. Both builds pass 100 ms in some period. These runs cannot tell whether the newer is slower, or how much is due to the shared cores.

The drill of swaps had a marker for this, which could never fail. It did not show in two runs on three cores, and whether it does depends on the host's spare CPU. So we removed the marker, and the bug stays open with no test.

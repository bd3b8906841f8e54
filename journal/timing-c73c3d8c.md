# Timing c73c3d8c against 22ef8551

The two builds took turns at `keyspace drill --scenario whole-rollout --scale 1`, on a virtual machine of 32 cores that ran nothing else. The first pair was a warm-up.

| Run | Build | Cores withheld by the host | Events/s | CPU per event | Event write p99 | Lease p99 |
|--:|---|--:|--:|--:|--:|--:|
| 1 | 22ef8551 | 14.9 | 9,600 | 210 µs | 3,768 ms | **104 ms** |
| 2 | c73c3d8c | 12.7 | 11,300 | 169 µs | 3,097 ms | 59 ms |
| 3 | 22ef8551 | 12.8 | 14,700 | 148 µs | 1,810 ms | 46 ms |
| 4 | c73c3d8c | 5.7 | 79,100 | 77 µs | 635 ms | 25 ms |
| 5 | 22ef8551 | 2.7 | 111,700 | 65 µs | 635 ms | 17 ms |
| 6 | c73c3d8c | 2.5 | 108,100 | 68 µs | 569 ms | 17 ms |
| 7 | 22ef8551 | 1.5 | 129,900 | 62 µs | 578 ms | 14 ms |
| 8 | c73c3d8c | 0.1 | 148,500 | 61 µs | 516 ms | 14 ms |
| 9 | 22ef8551 | 0.2 | 150,000 | 57 µs | 195 ms | 12 ms |
| 10 | c73c3d8c | 0.1 | 150,000 | 59 µs | 228 ms | 11 ms |

Every run but the first kept every promise. The figures mostly follow what the host withheld. In the two pairs where that was alike, runs 5 and 6 and runs 9 and 10, the fixes cost 3 to 5% more CPU for each event, and nothing in the lease p99.

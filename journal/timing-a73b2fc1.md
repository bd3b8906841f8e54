# Timing a73b2fc1 against 22ef8551

The two builds took turns at `keyspace drill --scenario whole-rollout --scale 1`, on a virtual machine of 32 cores that ran nothing else. Each run took about 24 s, and kept every promise.

| Run | Build | Core-seconds withheld by the host | Events/s | CPU per event | Lease p99 |
|--:|---|--:|--:|--:|--:|
| 1 | 22ef8551 | 108 | 65,600 | 90 µs | 37 ms |
| 2 | a73b2fc1 | 35 | 109,000 | 68 µs | 17 ms |
| 3 | 22ef8551 | 209 | 41,700 | 89 µs | 38 ms |
| 4 | a73b2fc1 | 190 | 41,300 | 91 µs | 34 ms |
| 5 | 22ef8551 | 251 | 8,400 | 224 µs | 57 ms |
| 6 | a73b2fc1 | 182 | 38,500 | 97 µs | 52 ms |

The figures follow what the host withheld, and not the build. **So they do not say what the fixes cost,** and the manual's figures stay those of 29497ab6.

[An earlier comparison](ci-on-a-machine-that-lacks-its-cores.md), of dc326775 on a steady host, found no cost. In the 20 s of `TestPromise`'s flood it stored 6.61 to 6.74 million events, and 22ef8551 6.54 to 6.66 million.

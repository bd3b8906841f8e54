# The credit's model passes only with some seeds

**Found by** an independent review of our tests. **Open.**

The bounds in `credit_test.go` are looser than those of the window that the credit replaced: 80% of a slow disk's capacity for 85%, and 40% of a starved shard's for 50%.
The old test was no standard to go back to. It had one seed, and over 16 the old window used 23 to 83% where it asked for 50 ([the leader's window](../the-leaders-window.md)).

The present bounds hold for the four standing seeds. Of 64 others, three miss a bound on latency, and none one on throughput:

| Case | Bound | Worst |
|---|---|---|
| A sync of 10 ms | 60 ms | 76 ms |
| After a minute of starved cores | 20 ms | 21.2 ms |
| A sync of 2 ms, aiming for 3 | 12 ms | 12.5 ms |

**The likely cause** is that the empty round trip comes from one round. If one of the model's rare long syncs falls in it, the target grows, and the next sample is 48 of those longer targets away.

**What was tried.** Nineteen variants, each on 128 seeds of 11 of the tests' checks. The table counts the runs that miss a bound, for the best of each kind.

| Change | 10 ms sync | Its worst | Starved cores | Other checks |
|---|---|---|---|---|
| None | 1 | 76 ms | 0 | 4 |
| Take a drain's long sample again, and believe the shorter | 0 | 59.5 ms | 3, down to 32% of capacity | 3 |
| The same for every sample over two thirds of the target | 2 | 60.2 ms | 20, down to 23% | 3 |
| Drain again sooner after a long sample | 1 | 69 ms | 0 | 5 |
| Ignore a long sample unless there has lately been another | 1 | 64 ms | 7 | 1 |
| Take any very long sample again, and drain again sooner | 1 | 67 ms | 2 | 2 |

The second row would pass the marked test, but it pays with a starved shard's throughput, where long samples are the truth. No variant missed fewer than the five of the present code, so none was kept.

No promise rests on those bounds, and we did not loosen them. `TestCreditKeepsItsLatencyOnASlowDiskWhateverTheLuck` runs the worst case with 16 seeds, marked as a known bug.

The same review asked about the drill's set-up, which sends a refused value again. It stores 150 MB in large values, which on two busy cores can wait out their 3 s or fill the history's room.
The manual offers a refusal with a hint for both, and the retry is outside what the drill measures, so it stays.

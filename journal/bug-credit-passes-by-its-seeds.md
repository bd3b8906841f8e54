# The credit's model passes only with some seeds

**Found by** an independent review of our tests. **Open.**

The bounds in `credit_test.go` are looser than those of the window that the credit replaced: 80% of a slow disk's capacity for 85%, and 40% of a starved shard's for 50%.
The old test was no standard to go back to. It had one seed, and over 16 the old window used 23 to 83% where it asked for 50 ([the leader's window](the-leaders-window.md)).

The present bounds hold for the four standing seeds. Of 64 others, three miss a bound on latency, and none one on throughput:

| Case | Bound | Worst |
|---|---|---|
| A sync of 10 ms | 60 ms | 76 ms |
| After a minute of starved cores | 20 ms | 21.2 ms |
| A sync of 2 ms, aiming for 3 | 12 ms | 12.5 ms |

No promise rests on those bounds, so we did not retune the credit, and did not loosen them. `TestCreditKeepsItsLatencyOnASlowDiskWhateverTheLuck` runs the worst case with 16 seeds, marked as a known bug.

The same review asked about the drill's set-up, which sends a refused value again. It stores 150 MB in large values, which on two busy cores can wait out their 3 s or fill the history's room.
The manual offers a refusal with a hint for both, and the retry is outside what the drill measures, so it stays.

# Three fixes of the write path cost other clients

**Found by** an independent test of the fixes for [far clients](bug-far-client-cannot-write.md), [failed swaps](bug-failed-swap-does-not-settle.md) and [one-way cuts](bug-a-cut-that-passes-beacons.md),
on a crowded machine. **All five are open, and none has a test yet.** None lost data or gave a wrong answer, and none showed before those fixes.

| How it showed | Cause |
|---|---|
| Beside a writer whose bytes were 1.5 s late, 12 to 25% of health reads failed their 2 s, and 3 of a real apiserver's 25 probes | A read can wait for two holds of 2 s |
| Beside it, conflicting swaps took a median of 1.1 s, from 4 ms. Renewals that succeed are not held | A failed swap is now answered by a linearizable read |
| Five conflicts a second had 68 of 100 writes refused for a client 2.5 s away | The same |
| With 20% loss on one router's uplink, three runs had 6, 1 and 5 new terms | Probably the faster notice of a cut |
| A Txn took 8.0 and 8.8 s | Its read and its write each get 7 s |

The same test found that `onewaycut_test.go` has become weaker in one half: its limit went from 1 s to 4 s, which the first bug (1.2 to 1.4 s) passes. Only its new case of one router fails without the fix.

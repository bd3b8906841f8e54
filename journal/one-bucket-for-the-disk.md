# One token bucket and one estimator for the disk

This replaces the governor of [telling-a-full-disk-from-a-stall.md](telling-a-full-disk-from-a-stall.md), last in 3754386.

**Problem.** That governor had trials, strikes, holds, a background level, parts of late windows and a second estimator for the step: 14 words of state and about 25 constants. It could not go
below 32 MiB/s, so with every disk at 20 MiB/s the lease p99 was 188 ms. It began at 96 MiB/s, which held back every first flood. The floor was there because one late sync in a window was weak evidence.

**The signal.** A window is *full* when critical syncs spend 60% of it being late. A cap that is exceeded does that, since the bucket's depth lets a backlog hit the disk again as soon as it resumes.
Stalls of 20 ms every 50 do not. One stall of any length is one window, as windows end with a critical sync. So no trial is needed to tell noise from a ceiling, and the floor can be 2 MiB/s.

**The estimator.** Three full windows give the capacity: what was delivered in the last two. Two will do when the rate has just passed a known one. The rate drops to 85%, climbs back in 0.5 s, and then leaps. If it fills the disk at about the
same capacity, and commits waited for that, the climb takes five times as long, up to 48 s. If the disk stays full although the writers get all that the rate allows, holding back has not helped: the rate doubles, and slower syncs count as usual.

| Considered | Verdict |
|---|---|
| Bytes over the time that the disk was busy, with no use of lateness | A capped disk is instant until its burst is spent, so the estimate explodes and the disk is stalled 80% of the time |
| The best delivery rate of the last two seconds, as BBR does | The same: it forgets a cap as soon as it keeps under it |
| Cut whenever lateness exceeds a budget | Noise that never ends drives it to the floor, as the very first rule showed |
| A climb of one fixed length | A short one costs a lasting cap a stall each second, and a long one makes a passing fault cost a minute |

**Two wrong turns.** Steps sized from the whole rate gave a plain 125 MiB/s disk a p99 of 15 ms, since the rate sits at three times what is used; they now come from half of it. And on a 20 MiB/s cap the critical log never stopped being late.
Its own pages, 4 KiB a millisecond, were a fifth of the disk and nobody counted them. Critical writes now take tokens too, afterwards.

`TestPace`, two simulated minutes against models, critical p99 and bulk MiB/s (the worse of two starts for the new one):

| Model | Governor | Bucket |
|---|---|---|
| 125 MiB/s, first come first served | 6.0 ms, 124 | 8.3 ms, 124 |
| 125 MiB/s cap, 10 ms stops | 8.7 ms, 106 | 9.2 ms, 113 |
| 125 MiB/s cap, 100 ms stops | 0.2 ms, 109 | 0.2 ms, 119 |
| 2,000 MiB/s | 4.0 ms, 1,989 | 2.0 ms, 1,994 |
| 2,000 MiB/s with frequent stalls | 21 ms, 1,642 | 24 ms, 1,664 |
| A run of four stalls holds a flood back for | 1,460 ms | 60 ms |
| 20 MiB/s, first come first served | not run | 28 ms, 17 |
| 20 MiB/s cap, 50 ms stops | not run | 28 ms, 14 |

Those figures are from a climb that grew 16-fold; the shorter one that [real caps called for](sick-machines.md#on-separate-machines) keeps within the same test limits, at 33 to 38 ms on the last two.
The constants were tuned on these models, so they flatter the rule. [Sick machines](sick-machines.md) has the runs on real caps.

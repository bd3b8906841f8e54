# A leader that becomes 20 ms distant keeps leading

**Open.** Found by an independent tester, on 16336738 and on fa530fa4. It costs only time.

**Seen.** 20 ms were added to the round trip of a running leader's machine. None of 7 groups handed over within 24 s, where the manual promises seconds from 15 ms on. At 40 and 80 ms all 6 did within 6.4 s.

**Cause,** by reading and `ss -ti`. The estimate is the smoothed trip less twice its deviation, and then the least of that over 3 to 6 s. Deviations were 1 to 10 ms, so one sample always falls under 15 ms. The kernel's least trip would correct that, but keeps its old value for five minutes.

**To try.** Time the peers' own pings, and take their least. Nothing has been tried yet.

**Test.** `TestAPathThatHasBecomeLongerCountsAsFar`, which is expected to fail.

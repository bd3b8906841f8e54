# The gateway's pages never fired at Prometheus' default interval

**Found by** an independent tester, who set Prometheus up as the gateway's page said. Every renewal failed for 150 s, and nothing fired.

**Cause.** Three rules took a rate over 30 s or a minute. A rate needs two scrapes, and Prometheus scrapes once a minute unless told otherwise. The page gave no interval.

**Fix.** Each falls back on a range of 150 s, series by series. Giving the interval in the manual, which the tester proposed, would have left every running Prometheus silent, so we did both.
One longer range for all would have had a single failover hold the page for slow renewals past its 45 s.

**Test.** `TestEveryAlertFires` runs every shipped rule in `promtool`, on made-up series: none may be pending while all is well, and each must fire in time. Five of its cases failed before the fix.
Other tests check that the rules name only what the programs export.

**Cost.** None to the programs.

# Many slow namespaces shut a quiet one out

**Fixed for a namespace that has had one Event stored during the hang. Open until then.**

**Found by** an independent tester, after [the earlier fixes](slow-events-take-every-seat.md). One hung webhook covered 1,000 namespaces, which got 50 Events a second in all.
An exempt namespace had 0 of 50 Events stored in both runs, against 50 at the apiserver alone. 200 namespaces at 20 a second did no harm.
With 40 slow namespaces and one 1.2 s stall of the event shard, it had 33 stored, against 47. That case was not run on 22ef8551, or without the stall.

**Cause.** `gate/seats.go` spends an overdue place for 10 s to learn of each slow namespace, and forgets it after a minute. So all 128 places fill, and then the seats.
By reading, the stall marks the quiet namespace as slow. `stuck` then refuses it while 32 others are overdue, so it cannot clear the mark.

**Fix.** Namespaces of which nothing is known get no seat once three quarters of the overdue places are taken, so the seats stay free. One that was served in time while others were overdue still gets them.
One overdue Event of under 3 s no longer makes a namespace slow. Marks last 15 minutes, so that the first of a thousand is not forgotten before the last is found.

We first forgot the quick namespaces whenever few requests were overdue. Hung requests end in waves, so the quiet namespace lost its mark after 22 s.

**What is left.** Only an Event that is forwarded shows whether its namespace hangs, and the apiservers must hold few. So a namespace's first Event competes with all other unknown ones, for about ten tries a second.
Canceling the oldest overdue Event would speed that up. We did not try it: it would lose the Events that a slow webhook admits, and turn an outage's 429s into 504s.

**Tests.** Two more cases of `TestSlowRequestsOfSeveralNamespacesLeaveSeatsForOthers`. `TestANamespaceThatFirstWritesDuringAWideHangGetsASeat` is the expected failure. The tester's run with a real webhook was not repeated.

**Cost.** During such a hang, a quick namespace's Event waited for up to 3 s behind the unknown ones in the test.

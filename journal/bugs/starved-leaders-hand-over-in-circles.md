# Starved replicas handed leadership round in circles

**Found by** CI, on a machine that was short of CPU. Four tests of `internal/replica` failed. In one, a write of 1 MiB got no answer for a minute, while its stripe reached term 52.

**A wrong guess** was that the scrub or the mileages had made a replica costlier. The four tests, with the race detector, beside busy loops and other work, one run each:

| | 22ef8551 | Since |
|---|---|---|
| CPU time, on two cores | 73 s | 77 s |
| Handovers for routers, on two cores with 8 loops | 5 | 5 |
| The same, on one core with 20 loops | 26 | 19 |
| Tests that then failed, or had not ended after six minutes | 2 | 2 |

**Cause.** A leader that is silent towards a router for 350 ms, while its followers answer, hands over. On starved machines the load itself does that to any leader, and each handover has the router send its writes again.
Handovers for sickness have a cooldown that doubles. These had none.

**Tried, and undone.** A replica that routers drove out within 2 s, and that soon led again, stayed twice as long, from 0.4 s up to 6.4 s. In the simulation that cut 35 and 38 handovers in 15 s to at most 4.
The starved tests gained nothing clear: 26 and 29 handovers with it, and 19 and 47 without.
An independent tester then cut a router from each new leader, 1.5 s apart. From the tenth cut on, each stalled Leases for 4.8 s, where 22ef8551 took at most 384 ms. That is worse than the bug, so the bug stayed open until [the fix below](#the-fix).

**Left to try.** Count a reign against a replica only if it never served that router. The consensus does not know that yet.

**A second look.** A shard of three replicas and its routers ran on one core beside 5 to 20 busy loops, while eight clients put values of 0.9 MB for a minute. Four runs had only 0 to 2 handovers for routers, so that rig does not show the bug, and could not have judged a fix.
One run had 25 handovers for "its disk is slower", with 99 of 392 puts failed. A leader that has stalled hands over with no cooldown, so that path may circle too. Other work was loading the machine and its disk, so repeat this on a quiet one.
An idea that was not built: back off only while the leader and its successor both report late ticks, which a cut on sound machines never causes.

**Test.** `TestEveryCutOfALeaderFromItsRoutersIsShort` fails with the attempt. `TestLeadershipDoesNotCircleWhenRoutersComplainOfEveryLeader` showed the circles as a known bug. It made the complaints itself, and starved nothing.

**Two of the tests were wrong too.**

- `TestABurstOfCreatesLeavesRoomToBeginADelete` assumed one leader. A new one may refuse no write that is in doubt, so it takes as much as the routers' credit, which is three times the test's budget. The test now judges the first burst that had one leader. A review found that the old test was right, and that this is [a bug](a-new-leader-passes-the-budget.md).
- `TestLostFilesAreReplacedWhileALeanSnapshotWaits` needed 9 MiB to be written in 30 s, after which no snapshot is lean. It now keeps its history young.

## The fix

**A rig that shows it** needs servers built with the race detector: one shard and its routers on one core beside 24 busy loops at their niceness, while eight clients put values of 0.9 MB. With each handover it logged the lateness of both ends' ticks.

- The leader's was 340 to 930, where 256 counts as starved, and **its successor's only 70 to 240.** The load makes whoever leads late. So the idea of backing off only while both are late would never have applied.
- The quickest circle was not handovers at all. Followers deposed nine leaders in 7 s for silence. A silence that ends with another leader does not raise the election timeout, by design, so nothing ever learned.

So a replica now counts leaders that follow each other within 10 s (`consensus/circling.go`). From the fourth on, **if it has itself been starved meanwhile,** each doubles its election timeout, up to the usual limit, and the time for which a new leader ignores routers' complaints, up to 6.4 s.
Routers add the timeout's rise to their own patience, and so does the judging of a stall, so that one lever reaches all three paths. Cuts on sound machines make no tick late, which the first attempt had not asked.

| One run each, on a busy machine | Leaders | Puts stored | Failed |
|---|--:|--:|--:|
| Before, 40 s | 12 | 36 | 30 |
| After, 30 s, doubling from the third leader | 6 | 37 | 13 |

One run each proves little, and the simulation carries the weight. It counts from the fourth because a new cluster has two or three leaders in its first seconds.
A starved leader still hands over to followers that look idler, with a cooldown that doubles: four times in 30 s on that rig.

**The price** is that on starved machines a real failure, just after several others, takes up to 2.4 s to fail over.

**Tests.** `TestLeadershipDoesNotCircleWhenRoutersComplainOfEveryLeader` now starves its replicas, as its name had claimed, and must pass with the same limits. `TestStarvedFollowersSoonStopDeposingLeadersThatTheLoadSilences` is new.

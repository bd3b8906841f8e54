# A cut that passed a leader's beacons held writes for 1.5 s

**Found by** our own tests of sick machines, and measured by an independent one.

**How it showed.** The path from the routers to the leader loses everything, or only large packets, while the way back works. Writes waited 1.5 s, where a full cut costs 350 ms. None failed in either test.

**Cause.** A router called a leader overdue only when it heard nothing from it, and beacons still came. The 1.5 s fit a leader that goes idle after 1 s, and then sends them 400 ms apart.

**Fix.** A beacon says how long the leader has been waiting for that router's bytes, and counts as a sign of life only up to then. The router allows two of the link's round trips on top,
which it learns from a roll call on each new connection. Leadership moved after 382 to 469 ms in five runs.

| Option | Verdict |
|---|---|
| An unanswered roll call as proof | It waits behind the writes on a thin link. Not built |
| A count of the bytes that the leader has read | It also stands still while the leader is busy with a write, and shows a cut up to a beacon later. Not built |

**Cost.** A delay of over 350 ms that suddenly strikes only the way to the leader now moves it, as one on the way back did already.

**Tests.** `TestWritesGoOnWhenTheLeaderCannotHearItsRouters`, and in `shardclient`, `TestACutThatPassesBeaconsIsReportedAsSoon` and `TestALeaderThatAloneIsFarIsNoCut`.
The first has a limit of 1 s, which two overloaded cores once missed with the fix (0.8 to 1.15 s). It also cuts one router alone, which without the fix lasts until the link's own limit of 4 s.
Its limit was raised to those 4 s for a while, and [has been put back](what-turns-cost-other-clients.md).
The second holds the 350 ms, on a clock of its own.

# An import that had called off fenced etcd for good

**Found by** an independent test of clients. The member that had the request for the alarm paused, the import called off through another and exited, and the member then raised it.

**Cause.** A request with no answer was taken for one that had failed. A late request to disarm could likewise have lifted the fence of a later cutover.

**Fix.** Each run has an alarm of its own, and lifts only that and earlier ones. etcd cannot withdraw a request, so the process that [stands by](a-kill-in-the-freeze.md) stays behind after a fence with no answer.
It lifts that alarm twice a second, until every endpoint has answered or refused connections for 10 s, or for a day. A request to lift goes to another member after 2 s.

**Rejected.** Waiting in the command itself: it would hold the cluster's lock, and so block the rerun, for as long as a member is away.

**Tests.** `TestAFenceThatGoesUpAfterItsCallOffIsLifted`, `TestALateCallOffLiftsNoLaterFence`.

**Cost.** A process can outlive the command. A late alarm still stops etcd's writes for about half a second.

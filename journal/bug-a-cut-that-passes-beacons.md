# A cut that passes a leader's beacons holds writes for 1.5 s

**Found by** our own tests of sick machines, and measured by an independent one. **Open, and not yet attempted.**

**How it shows.** The path from the routers to the leader loses everything, or only large packets, while the way back works. Writes wait 1.5 s, where a full cut costs 350 ms. None failed in either test.

**Cause.** A router calls a leader overdue only when it hears nothing from it, and beacons still come. The cut is noticed when the link's own pings give up.

**What a fix needs.** A roll call that goes unanswered is no proof, since it waits behind the writes on a thin link, and a slow network must move no leader.
The beacon would have to say how many bytes the leader has read from that router, so that no progress can be told from slow progress.

**Test.** `TestWritesGoOnWhenTheLeaderCannotHearItsRouters`, marked as a known bug.

# A second failover waited for a gap to fill

**Found by** the project's own reasoning about [leaps](../leaping-over-a-gap.md). It was a known issue.

**How it showed.** A follower leapt over what it had missed, and committed with the leader. The leader died, and the third replica returned. No write succeeded until the follower had fetched its whole gap.

**Cause.** The follower had the longer log, but cannot lead with a gap. The third was whole, but lacked the newest entries, so it could not get the follower's vote.

**Fix.** A replica with a gap answers such a request for a pre-vote with the entries that the asker lacks. The asker appends them, asks again, and is elected.
They only lengthen a log that is a prefix of the sender's, as a late message from their leader would, so Raft's argument stands. The message needs cluster version 10.

**Tests.** `TestASecondFailoverDoesNotWaitForAGapToFill` was an expected failure, and now asserts. In 100 seeds of `TestGaps` no such message was ever taken, so `TestTailsAmongAllFaults`
begins its faults just then. It passed 1,000 seeds, with 3,772 of them.

**What is left.** A follower that has missed a change of members still cannot leap, which `TestAFailoverAfterAMissedMove` shows. That was not tried.
An asker whose log ends with entries that were never committed gets no tail, and waits as before.

**Cost.** None outside such an election. Not measured.

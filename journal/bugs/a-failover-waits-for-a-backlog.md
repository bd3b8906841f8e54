# A failover waits for a follower that missed a flood

**Found by** the tests of sick machines, and again by a test of floods: a follower is paused for 20 s of a flood, the leader stops as it returns, and nothing is stored for 8 s.

**Cause.** The new leader's only majority includes that follower, and Raft lets it acknowledge a new entry only after all earlier ones. It had missed 1 GB, on a link of 1 Gbit/s.

**Fix.** The follower [leaps over what it missed](../leaping-over-a-gap.md). That is the last of the options which we had first turned down:

| Option | Why not |
|---|---|
| Hold the leader back for a follower that is down | One dead replica would then stop or slow the shard |
| Send a snapshot instead | A flood of creations is as large in the state as in the log |
| Let a follower acknowledge entries past a gap | Elections and recovery all assume a log without gaps. It is another consensus protocol |

**Test.** `TestFailoverNeedsAFollowerThatMissedAFlood` took 10 s to serve again. Its put must now be acknowledged before the follower has half of what it missed.

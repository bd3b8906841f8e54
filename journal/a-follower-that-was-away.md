# A follower that was away

**Problem.** A follower of the pod shard was paused for 40 s, and the leader was paused 0.2 s after it woke. No pod was written for 23 to 25 s. Log was kept only for a follower
that had answered in the last 2 s, and only by the leader. So the new leader had to send its whole snapshot before it had a majority.

The runs below have three stores in network namespaces with links of 1 Gbit/s, and 100,000 pods of 14 KB that do not pack. Everything shared three cores of a busy machine, so times are indicative.

| Option | Verdict |
|---|---|
| The leader keeps log for silent followers too | Not enough: the next leader is a follower, which has dropped it |
| Everybody always keeps a snapshot's size of log | Needs no message, but takes that disk in a sound cluster too. Not built |
| Keep it for a fixed time | A time says nothing of the cost. A minute of a flood can be larger than the state |
| **The leader tells all how far every member has come. Each keeps the log from there while it is less than its snapshot and the log after that** | Kept. It costs one snapshot's size at most, only while a member is away, and nothing on a disk that is tight |

FIGURES

**What is left is the link.** A follower acknowledges a new entry only after all earlier ones, so the wait is what it missed, divided by the link's rate.
At 1 Gbit/s, 2 s is 250 MB. [That is Raft's](bugs/a-failover-waits-for-a-backlog.md).

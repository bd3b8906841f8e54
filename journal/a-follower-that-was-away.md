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

| Updates a second, for 40 s | No write, before | After |
|---|--:|--:|
| 2,300, which with their conflicts make about 1.8 GB of log | 18.6 s | 14.3 and 15.2 s |
| 2,300, of pods that pack | | 1.6 s |
| 150, during which no snapshot fell due | 1.9 s | 1.7 s |

**What is left is the link.** A follower acknowledges a new entry only after all earlier ones, so the wait is what it missed, divided by the link's rate.
At 1 Gbit/s, 2 s is 250 MB. We took that for Raft's limit, until [the follower learned to leap](leaping-over-a-gap.md).

## Why the p99 was 3 s while it was away

We guessed that commits had lost the quicker of two followers, or that the watch's feed had moved to the leader. Halving the links and the load left cores idle, and showed otherwise:

| | Update p99 | The leader sent, of 62 MB/s |
|---|--:|--:|
| One follower paused | 3.0 s | 62 |
| That, with no watcher | 3.4 s | 62 |
| **Nobody paused** | 4.8 s | 62 |

The pause had nothing to do with it. The load's writer began without its keys' revisions, so for ten seconds every swap failed once. Each update then crossed the leader's link four times:
twice in the log, once in the failed swap's reply, and once more in [the read that settles it](bugs/a-narrow-reads-revision.md). An apiserver with a stale cache does the same.

| Option | Verdict |
|---|---|
| Send the swap through the log without its failure branch | The leader could no longer price the reply before it runs. Not built |
| **The read only asks whether the key is still at the revision that the reply showed** | Kept, for replies of 2 to 64 KiB. A key that has changed again costs one more read |

With no watcher, three runs each, in turn: the p99 went from 3.5, 3.2 and 3.7 s to 118, 58 and 79 ms, nothing was refused, and the leader sent 50 MB/s.

**Not settled.** With the watcher the three cores were full, and the p99 was still 1.9 s at half size and 2.7 s at full size. The feed then also returned to the leader's link at times, probably because
its only follower was judged late. That needs more cores to measure. A swap that is sure to fail still goes through the log with its value.

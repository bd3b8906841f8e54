# Sharing full links

**Problem.** With [fewer bytes](values-that-a-router-holds.md), encrypted runs of the rig delivered 19,000 to 56,000 events a second. Each socket's rate showed why they differed.
The pods' leader sent about 105 MB/s by itself. In the bad runs it also relayed the flood, while the other two links were half empty.

| Change | Why |
|---|---|
| A flood's feed gives way at 6 ms of queue, and its log at 3 | The feed had been held to 60 MB/s on a half-empty link, and was over a second late. Slowing a feed refuses nothing. The rollout's delivery p99 is now 25 to 70 ms above its write's |
| Once a flood shows in the machines' loads, its feed goes by those alone | The follower that neither leads nor relays may lead the pods |
| A follower does not relay if its machine sends over 64 MB/s for other shards, and 16 more than another's | It tells its leader four times a second |
| A normal shard relays for 30 s after its leader's link was full | A paused relay then stops pod writes for 100 ms, so it does not do so always |
| A socket of pods or nodes that is 10 ms behind, and sees a queue, says so in memory that the machine's replicas share. Floods, lists and snapshots then give way at 1 ms | See below |

Each cell has a run of 8 s for each of three seeds, of which the second has the largest pods.

| | Thousands of events delivered a second | Pod watch p99, s | Lease delivery p99, ms |
|---|---|---|---|
| The first two changes, and a first form of the third | 66, 26, 50 | 0.08, 0.57, 0.07 | 21, **34**, 10 |
| And the fourth | 58, 42, 52 | 0.07, 0.55, 0.27 | 12, 15, 13 |
| And the third as it is now. The first two runs had 3 to 4 cores withheld | 44, 36, 68 | 0.97, 0.12, 0.16 | **34**, 21, 15 |
| **And the fifth. Kept** | –, 39, 72 | 0.41, 0.10 | 16, 17 |
| Without the fourth and fifth, and a flood that tolerates 5 ms | –, 43, 51 | **2.8**, 0.10 | 13, 14 |
| That, with the fifth and the third as it is now | –, 60, – | 0.13 | 25 |

**Pods had been safe only by a constant.** At 5 ms in place of 3, 7% of pod writes failed. We think that TCP's window kept their sockets from their share at that round trip. With the fifth change the same mistuning did pods no harm, in one run.
We kept 3 ms, which leaves the leases more room. The signal does not pass between machines, so on the way into a client's machine the constants still decide.

**A trap in the first choice of relay.** It barred a follower whose machine sent 16 MB/s more, however idle both were. The other follower was behind, since it had been relayed to, and so was unfit. The leader then sent
the log twice, which kept that follower behind. We found it by reading, after a plain rollout stored 112,000 events a second with its relay partly off.

**What is left.** The stores send 290 to 320 of their 357 MB/s. Roles still move every few seconds, and a paced socket spends some of its time under the link's rate.

## Longer runs, of 0582d53c

Two encrypted runs of 14 s on a quiet machine delivered 73,000 and 52,000 events a second, for the first and second seeds. Pod watches had a p99 of 101 and 81 ms. The rate takes about 3 s to rise, which the shorter runs weigh more.
The stores then sent 310 to 320 MB/s, so we estimate those runs at 76% and 72% of the roofline.

**One plain rollout stored 148,000 events a second, and delivered only 135,000 in time.** Its feed fell steadily behind, to 1.1 s, on links that were 70% full.
At one look the pacer was holding the feed to 82 MB/s, with 1.3 MB unsent, and some sockets of gets to 13 MB/s.
Our guess is that a busy router acknowledges late, and that the pacer takes that for a queue. Two things are worth trying, and neither was measured: looking at the bytes in flight several times before a cut, and sending Events as edits.

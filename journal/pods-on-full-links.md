# Pods on full links

**Problem.** With encrypted values, pod watches on the rig were 6 to 10 s late, 4 to 29% of pod writes failed, and renewals took up to 88 ms to deliver.

**Roofline.** A pod write then has about 7 KB, and leaves the stores seven times: twice in the log, once for its get, and twice in each of two feeds, since the previous value shares no bytes with the new one.
At 4,300 writes a second, pods, leases and nodes were measured to take 248 of the stores' 357 MB/s, and 83 of the 119 into each client. By our estimate an event takes 1.8 KB into its watcher's machine
and 4 KB out of the stores. So about 20,000 a second can be delivered, and 27,000 stored, with every link full.

We blamed the flood. But on a rig of an eighth of the size, pods were 8 s late **with no flood at all**, while the stores sent 8, 2 and 14 of 15 MB/s. Listing each socket's rate showed four causes.

| Cause | Change | Without that change |
|---|---|---|
| A full link at the leader makes its followers lag. Feeds then left them for the leader, which kept its link full | A leader says in its beacon that its log has a backlog to every peer. Feeds then try the followers in turn | 5.2 s late and 6% failed, against 2.9 s and none † |
| A feed that was seconds late still refused a follower that was 100 ms behind, and spent its time moving | A late feed asks only for its own next revision, and stays with a replica that has more to send | 5.4 to 7.1 s, against 0.6 to 4.1 s † |
| The flood's sockets got the same share as the pods' | A third priority. A flood gives way at 3 ms of queue, down to 3 MB/s. Other logs and feeds do at 8 ms, where both did at 5 | 7.7 s and 7% failed, against 2.9 s and none † |
| Both feeds could stay on one follower, since the flood made the other's machine look as busy | A feed that loses ground in two polls moves | One run of three was 5.7 s late, with the stores at 118, 70 and 116 MB/s |

† At an eighth of the size, on four busy cores, with the pacer's rates scaled down, and mostly one run each. Buffers and pages do not shrink with the links, so that rig exaggerates. It was good for finding traps, and useless for tuning.

These are all the runs at full size, of 10 s each, on a quiet machine. The last four rows had the same three seeds, but the last row lacks the first seed, which was the hardest in the others.

| | Pod writes stored | Pod watch p99, s | Lease delivery p99, ms | Thousands of events/s, stored; delivered |
|---|---|---|---|---|
| Before | 87% | 6.2 | 88 | 31; 23 |
| Without the second change, and the flood giving way at 4 ms | All | 2.0, 2.4, 1.4 | 23, 56, 42 | 29, 35, 36; 20, 18, 18 |
| All four, with Reno | All | 3.6, 0.2, 0.6 | 29, 21, 25 | 8, 16, 18; 7, 15, 12 |
| That, with other logs giving way at 12 ms | All | 1.9, 0.2, 0.3 | 32, 26, 27 | 10, 18, 14; 6, 15, 13 |
| With Reno, without the fourth change | All | 5.7, 0.3, 0.7 | 29, 27, 24 | 14, 17, 26; 14, 14, 11 |
| **All four. Kept** | All | 0.4, 0.8 | 25, 18 | 33, 17; 16, 17 |

**Reno was a wrong guess.** The rig's kernel uses BBR, and `ss` showed lease and pod sockets with windows of 12 to 50 segments and bytes waiting. "Try Reno for the sockets that should give way last"
helped in some runs of the small rig. At full size it only lengthened the queues, which renewals share.

**What it costs.** Fewer events are delivered, which is the intent. The plain rollout stored 134,000 and 148,000 events/s, against 141,000 and 148,000 before, and its pods were 10 to 20 ms earlier.
That was measured with Reno. A flood on a network whose delay jumps by 3 ms for other reasons will also be slowed more than before; no real network was measured.

**What is left.** A flood whose write p99 is 1.3 to 2.5 s waits in its sockets, where it should be refused sooner. Routers that remembered recent values would spare most of the pods' bytes, in a real cluster, where a pod's writes come close together.

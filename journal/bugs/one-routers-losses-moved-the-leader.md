# One router's lost packets moved the lease leader

**Seen.** [At full size](../where-the-time-goes.md#third-run-e3f5abfd-at-full-size) the lease shard had three leaders within a minute, with no fault. The replicas' logs had not been kept.

**A wrong guess.** The hosts withheld cores in bursts, so we suspected the rule for starved leaders. Each machine's samples say otherwise. A leader takes 0.7 cores and a follower 0.3, which dates five moves in 180 s.
Two came exactly 30 s after another, and went back to the preferred replica, as they should. In the seconds of the other three, the leader's host withheld 1 to 6%, and its disk synced as often as before.

**Cause.** That leaves a router's complaint. A router that hears the followers, and for 350 ms not the leader, has leadership moved. Two lost packets in a row look just like that, since TCP waits 200 ms and then 400.
That cluster had about 60 routers, and their machines' links were full. **That this was the cause there is inferred.** It is shown on one machine:
five replicas and 28 routers, a round trip of 2 ms, 1,000 renewals a second for 20 s, and loss on the way to the routers. Each row is one run, on four cores of a busy machine.

| | Loss | Moves | Longest time with no renewal at all | p99 |
|---|--:|--:|--:|--:|
| Before | 1% | 0 | 20 ms | 37 ms |
| Before | 5% | 3, all "routers cannot reach it" | 220 ms | 181 ms |
| After, with [trailing pings](../the-last-packet-of-a-call.md) | 5% | 0 | 30 ms | 35 ms |

| Option | Verdict |
|---|---|
| Every router waits longer | A real cut in a small cluster, where one router is half the traffic, would cost that too |
| The router dials the leader again first, and complains only if that fails | A path that loses only large packets would never be reported. The dial can be lost too |
| Ignore a minority of routers | Their apiservers could never write |
| **A complaint must last 100 ms for each router beyond eight, divided by those that complain, and at most 1.5 s** | Built, in the replica that hears it, so older routers need no change |

Complaints about other replicas count at once, since they only choose the successor.

**That was not enough.** With four routers, of which two lose a fifth of their packets, the five groups of a striped shard changed leaders 35 and 37 times in 20 s, and the sick routers sent their clients away.
We came on that while tracing the slowest lists. No move can help such a router, and each follower can tell, since it loses packets to that router itself.
So a follower that has lost one in the last 10 s waits the whole 1.5 s. Two runs then had 3 and 4 moves, and no client lost its connection.

**Cost.** Where one machine of many is cut off from the leader alone, its writes wait up to 1.85 s, and not 0.35. A gateway turns to other machines' routers after 100 ms.

**Tests.** `TestOneRouterAmongManyMovesTheLeaderOnlyByALastingComplaint` and `TestOnlyAComplaintThatAMoveWouldCureCountsAtOnce`. No test loses real packets and counts moves.

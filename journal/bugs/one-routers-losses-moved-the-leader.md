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

**That weakened a promise.** Where one machine of many was cut off from the leader alone, its writes waited up to 1.85 s, where the last release promised 0.35.

## Knocks

One silent connection cannot tell a cut from loss within 350 ms, since TCP makes only two tries in that time. So the router makes more tries itself.
With each of its four roll calls it opens three bare TCP connections to the leader. If none has opened, its complaint says that the path is cut, and counts at once. Any other complaint must last, as above.
The first table rejects dialing again for two reasons. That a dial can be lost is cured by nine, which all fail once in 10,000 times if a fifth of the packets are lost each way. The other reason stands.

| Option | Verdict |
|---|---|
| More packets on the same connection | After a timeout TCP sends nothing new until the old packet has arrived |
| Believe at once a router that has lost no packet lately | On a network that always loses 0.5%, no cut would be believed. Not built |
| Whole handshakes, with a large frame each way | It would also find a path that loses only large packets. But a starved leader is overdue at all its routers at once, and would then get twelve TLS handshakes from each. Not built |
| **Bare connections** | Built. The leader's kernel answers, however busy its process is |

Three replicas and 28 routers ran on two machines, of which one was cut from the leader by a firewall. One router there was writing. Its slowest write took this long, in ms:

| | |
|---|---|
| fa530fa4, on busy cores | 1,309, 1,369 |
| With knocks, on the same cores | 400, 376 |
| With knocks, nine cuts on quiet cores | 346 to 376 |

The first of three cuts in each of those two busy runs delayed nothing and moved nobody. We suppose that the leader had just moved by itself, and the later runs waited 4 s for that.

Moves in 20 s of 1,000 renewals a second, while one of the two machines loses incoming packets:

| | 28 routers, 5% | Four routers, 20% |
|---|---|---|
| f84e26c8 | 2 | 13 |
| fa530fa4 | 0 | 0 or 1, in seven runs |
| With knocks | 0 | 0 or 1, in ten runs |

At 20% a sick router sent its clients away in six of those ten runs, and in one of the seven. That looked like a regression. But three of the six ran on another machine, with no control.
Side by side it was two runs of six against one of six, and the code that decides it does not look at knocks. It is not explained further.

**What is still weaker than f84e26c8.** A path that opens new connections and stalls the old one is just what loss looks like for the first 1.4 s. So it waits up to 1.5 s longer, for one router among many or one that has lost packets.
That is a path that loses only large packets, or a stalled proxy. We chose that over 13 moves in 20 s.

**Tests.** `TestOneRouterAmongManyMovesTheLeaderOnlyByALastingComplaint` and `TestOnlyAComplaintThatAMoveWouldCureCountsAtOnce`.
For knocks, `TestTheFirstComplaintTellsACutFromLostPackets` and `TestOneRouterAmongManyMovesTheLeaderAtOnceIfItIsCutOff`. No test loses real packets and counts moves.

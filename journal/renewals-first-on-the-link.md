# Renewals first on a gateway's link

## The problem

[At full size](where-the-time-goes.md#third-run-e3f5abfd-at-full-size) the lease p99 was 3.5 s, and two thirds of a typical renewal lay outside the gateway. Its loops did not lag, so it shed nothing.
Each of 5,000 nodes had an Event or its answer in the queue of the gateway's link, and a renewal waited behind them all.

One machine shows the same. `tc` gave the gateway's port 8,000 packets a second, in and out together, and 1,000 nodes offered 2,500 Events a second: the lease p99 was 930 ms.

## Seeing the queue

| Signal | Verdict |
|---|---|
| Renewals' own times | A slow lease shard would shed Events at every gateway |
| TCP's smoothed round trip | It includes delayed acknowledgements. It read 8 to 11 ms on an idle loopback |
| HTTP/2 pings | They cost packets, and a starved program answers late on an empty link |
| **Whether marked writes have been acknowledged** | Chosen. [Fan-out](served-watches.md#fan-out-on-a-full-link) had it already |

The queue keeps its order, so the newest acknowledged mark passes all before it. Only the quickest node counts, against its own shortest round trip, and it is the node's kernel that answers.
An acknowledgement crosses the inward queue too. Events wait only when eight different callers, all heard within a second, owe one. Leases' answers are marked as well, so a stall ends within a few renewals.

## What to do about it

client-go's recorder sends one Event at a time, and queues 1,000.

| The gateway | The recorder | Packets |
|---|---|---|
| Answers 429 with Retry-After | Sends the whole request again, up to ten times, and then drops the Event | As many as storing it |
| Answers any other error | Drops it, and sends the next at once | The same, and no slower |
| Holds the request | Waits | None. But the answer leaves one commit later, 50 ms at full size, which is too late to steer a queue of 4 ms |
| **Stores the Event, and holds the answer** | Waits | None. Its next request follows one round trip after the release |

So all that can wait shares one window of unacknowledged bytes (`linkqueue`). Each write counts 3 KiB more, for its packets. Answers leave in their order, which gives each node its turn, and quiet namespaces have a queue of their own.
None is held for over 5 s, and a connection has at most 32 held. A wrong alarm costs milliseconds, and never an Event.

When both wait, Events get two thirds, and lists and shared watches one. A smaller share would save no bytes, since a watch skips no change: it would only end watches, whose callers then list.

Statuses never wait here. A held status holds all its node's statuses, and at full size they were 100 a second for each gateway: about 3 MB, and a fiftieth of the packets. What never waits shrinks the window of the rest.

## Wrong guesses

- **Lists seemed paced, and were not.** With 32 endless lists on 64 Mbit/s, a renewal took 349 ms, with and without the first code. Two faults hid each other.
  After 25 ms with no acknowledgement the callers were taken to have vanished, and the window doubled, though they were only behind the queue. Now each marked caller that was heard lately adds 25 ms. That, with marks on a write's first byte, gave about 200 ms.
  And all writers who had waited took the same free room, since each was counted only after its write. A promise of room gave 18 ms.
- **Pacing a relayed watch by its upstream window did nothing:** 714 ms. The bytes were marked long after they had left. The stream itself now pauses, which gave 17 ms.
- **A mark on the last byte that had left the socket** was meant to keep a slow caller's own queue out. It also hid all that waited in the sockets.
- **A delay that is not ours starved the Events.** In a simulation with 12,400 Events a second on a link with room, 4 ms more on every round trip left 2,100. A tunnel that gathers packets does that, once its shortest trip was seen at rest.
  What remains at the least window is now measured and tolerated, up to 12 ms. That gave 12,100 to 12,500 in all thirteen cases of delay, jitter and pauses that we tried.
- Cutting the window by 30% at each late mark used 73% of a link 20 ms long. The cut now follows the lateness.

## Figures

A quiet machine with 32 AMD EPYC cores, three runs of each build in turn, with [the trial's script](trials/link.patch). Only the gateway differs. The link is the one above, and the flood lasts 12 s.

| | b198b54d | Now | Limit |
|---|--:|--:|---|
| A renewal, typical | 338 to 352 ms | 21 to 22 ms | 10 ms: 6 with no flood, and 4 of queue |
| Its slowest 1% | 995 to 1,044 ms | 48 to 55 ms | The aim of 25 ms is missed |
| Events stored a second | 1,312 to 1,322 | 1,397 to 1,399 | 1,410: 8,000 packets, at 5.3 each, less the renewals |

On so narrow a link the least window is itself a queue of about 7 ms, which is then taken for foreign delay. Before that was tolerated, one run on a busy machine gave 16 and 33 ms.

At full size, with the first form alone, the lease p99 before the faults fell from 3,500 ms to between 110 and 250, and 105,000 Events were stored a second where it had been 114,000. Those are single runs on different machines, and the second had half as many machines of nodes again.
With all of it (47aa449c), 112,000 were stored, and the lease p99 was 350 to 450 ms. A gateway sent 18 MB a second, where it had sent 38, but its tunnel took as much CPU as before. So packets are what it pays for.

| Gateways in that run | Their links were full for | A renewal there, mean | Over 100 ms |
|---|--:|--:|--:|
| Six with room | 11 to 29% of the time | 19 to 23 ms | At most 0.2% |
| Three whose hosts withheld 33 to 45% | 87 to 100% | 53 to 80 ms | 6 to 21% |
| Three others | 58 to 98% | 36 to 56 ms | 5 to 11% |

## What stands in the way

- **A full link at full size still queues for too long.** Those six gateways' windows swung between 64 KB and 4.7 MB. At 1.5 MB and 60 MB a second, a write is under way for 25 ms. We have three guesses, and have not told them apart:
  a host's pause is learned as foreign delay; the tunnel has a queue for each peer, so that the quickest node says too little; or large writes widen the window, and small ones then fill it.
  [A trial](trials/link-early-cut.patch) for the third looks every millisecond, and cuts from what is under way. In the simulation a window of 4 MB then makes a queue of under 25 ms, where it made 50.
  But it holds distant nodes' Events for 3 ms, and loses up to 13% of the Events on a jittery link with room, so it is not in. The next run should record the foreign delay, and each mark's lateness by peer.
- **Nodes are shared out by their number, and not by their gateway's link.** Gateways stored 4,400 to 13,400 Events a second. One whose link is full should send nodes to those with room.
- **A link that drops before it has queued 4 ms.** With the packets' limit above and a queue of 60 packets (7.5 ms), 0.9% were dropped, and the lease p99 was 47 ms. With 25 packets, 14% were dropped, it was 227 ms, and half as many Events were stored. Each is one run on a busy machine.
  Marks that stay unacknowledged could show loss, but so would one machine of nodes in twenty that pauses, and that must not slow the rest.
- **A queue that only some nodes share,** as on one rack's link, is ignored by design.
- **A node's own socket** holds at most about 130 KB before a Lease's answer or a ping's, by the code: 32 KB unsent, and two writes. That is beside what TCP has in flight. We found no way for a ping to wait longer there.
  The 84,000 watches that broke at full size fit pings that failed behind the link's queue, since the drill's clients wait 5 s for one and the renewals' p99 was about that. We could not show it from that run's data.
- Refusals that a gate makes before reading the body are not counted, and requests over HTTP/1.1 are not held.

# A few nodes' hung statuses stop all the others

**Fixed,** in two steps. The last section has the second. 22ef8551 did not have the bug.

**Found by** an independent tester. While one node stalled four uploads of statuses with no Content-Length, 80 of 80 other statuses got 429.
While a webhook hung for the statuses of a pool of 20 nodes, 56 and 61 of 80 did.

**Cause.** All nodes' statuses share [one window](renewals-still-fail-in-an-outage-of-the-default-shard.md), in which a hung request keeps its place. A body of unknown length was read only after its request had one.

**Fix.** The gateway reads the whole body of any write that needs a window first. In the tester's case, none of 280 statuses then failed.

The window also remembers whether each node's last status was answered within 2 s. Nodes that it does not know leave one place free, or an eighth of the widest window.
Those whose last status hung leave twice that. The oldest waiter that there is a place for goes first. No place is added, so an outage holds no more requests than before.

| A webhook hangs for 20 nodes. Statuses of 20 others that got 429, in one run each | Before | After |
|---|---|---|
| The tester's case, 28 s. The gateway has seen no status of the pool | 58 of 80 | 0 of 280 |
| The same for 60 s, but each node of the pool has had a status answered, as in a running cluster | 134 of 180, to the end | 38 of 440, and none in the last 36 s |

**What that left.** Four statuses of nodes that were well until now, and wait for a webhook, look like four that wait for the shard. Both kinds hold seats that forwarded renewals need.
So the gateway learns of a pool only as its statuses hang, 4 to 16 at a time, and a larger pool takes longer. A new gateway that has had no answer yet keeps no place.
These were reasoned, and not built:

| Option | Verdict |
|---|---|
| One place for each node | Each node of the pool already has only one status under way |
| Stop counting a request once a later one is answered | Four hung ones in a row let no later one in |
| Send the statuses of nodes that hung through another window | They would hold up that window's writes, and nodes that the gateway does not know would still fill this one |
| Always serve the prompt nodes first | Under overload, a new node would never get a status through |
| Cancel a hung status to make room | It fails statuses that a slow webhook would have passed |
| Stop counting hung requests while the gateway's own read of a Node is answered | The one to try. It needs a bound of its own, or a large pool takes the renewals' seats, and a forwarding gateway has no right to read Nodes |

**Tests.** `TestStalledUploadsOfStatusesHoldUpNoOther`, `TestAHungWebhookForSomeNodesStatusesHoldsUpNoOthers` and `TestSendersThatHaveHungLeavePlacesForTheOthers` fail without their fixes.
`TestPromptSendersDoNotShutOutNewOnes` and `TestAnOutageNarrowsAWindowWhoeverSends` guard what the window did before. `TestTheFirstStatusesThatHangHoldUpNoOthers` was the expected failure.

**Cost.** Such a write with no Content-Length counts as 3 MiB of its caller's room. If all statuses take over 2 s, 12 are under way for each apiserver and no longer 16. A gateway remembers up to 131,072 nodes.

**The same mistake for reads,** found by another independent tester. One faulty node kept 20 gets at a future version under way, and other nodes' cached gets had no answer in 10 s.
A request whose sender has another under way now counts as one whose last hung, and reads have senders too. `TestOneSendersManyRequestsLeavePlacesForTheOthers` failed without that.
It costs each window of reads the memory of its senders, and a node's second read at a time may wait sooner.

**A webhook that fails after 1 s,** found by a third. Such a failure narrowed the window, but was too quick to be remembered, so the pool held up the others for good.
Any failure that narrows the window is now remembered. `TestSendersThatFailAfterASecondLeavePlacesForTheOthers` failed without that.

**A pause of the apiserver,** found by the same tester, put healthy nodes among the hung, where they seldom won a place again. One slow status now only makes a prompt node unknown.
`TestOneSlowAnswerDoesNotPutASenderAmongTheHung` failed without that. A pool takes two statuses each to leave the place for unknown nodes.

## A webhook that has only just begun to hang

The last two options of the table mend each other. When nodes that are not known to hang wait behind a status that is 500 ms old, the gateway reads a Node that does not exist.
A 404 within a second can only come from the store, so what hangs is a webhook. The window then opens to its 16 places for each apiserver.
If such nodes still wait, the gateway cancels as many statuses that have hung for 2 s, and remembers their nodes as hung. The apiserver frees a cancelled request's seat, so the renewals' seats are as safe as before.
A slow webhook loses a status only when all places are taken and another node needs one. That status gets 504, since it may have been applied.

The gateway's role may get that one Node by name. Without the role, it behaves as before.

With a real apiserver, and 20 nodes that all begin to hang at once, the first status of another node took 2.7 s and the next eight took 6 to 24 ms (`TestRenewalsOutlastAnotherShard/HungWebhook`, on a busy machine).
Both expected failures are ordinary tests now. On a simulated clock, 500 of 1,000 nodes begin to hang over five minutes, and all 500 other statuses are served.

**The limit.** A gateway finds about seven hanging nodes a second for each apiserver. If more than 35 for each begin to hang within 5 s, others can still get a 429, after which client-go tries again.

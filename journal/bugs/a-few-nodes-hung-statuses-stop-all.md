# A few nodes' hung statuses stop all the others

**Fixed for stalled uploads. Open for a webhook.** 22ef8551 has neither.

**Found by** an independent tester. While one node stalled four uploads of statuses with no Content-Length, 80 of 80 other statuses got 429.
While a webhook hung for the statuses of a pool of 20 nodes, 56 and 61 of 80 did.

**Cause.** All nodes' statuses share [one window](renewals-still-fail-in-an-outage-of-the-default-shard.md), in which a hung request keeps its place. A body of unknown length was read only after its request had one.

**Fix.** The gateway reads the whole body of any write that needs a window first. In the tester's case, none of 280 statuses then failed.

**What is left.** Four statuses that wait for a webhook look like four that wait for the shard, and both kinds hold seats that forwarded renewals need. These were reasoned, and not built:

| Option | Verdict |
|---|---|
| One place for each node | Each node of the pool already has only one status under way |
| Stop counting a request once a later one is answered | Four hung ones in a row let no later one in |
| Stop counting hung requests while the gateway's own read of a Node is answered | The one to try. It needs a bound of its own, or a large pool takes the renewals' seats, and a forwarding gateway has no right to read Nodes |

**Tests.** `TestStalledUploadsOfStatusesHoldUpNoOther`. `TestAHungWebhookForSomeNodesStatusesHoldsUpNoOthers` is the expected failure.

**Cost.** Such a write with no Content-Length counts as 3 MiB of its caller's room.

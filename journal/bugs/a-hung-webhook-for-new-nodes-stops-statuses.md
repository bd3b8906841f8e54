# A hung webhook for new Nodes stops other nodes' statuses

**Found by** an independent tester. A webhook that matched only the CREATE of Nodes hung for its 10 s, and 50 nodes joined. 125 of 200 statuses of other nodes got 429. 45c881b2 refused none.

**Cause.** [An earlier fix](renewals-still-fail-in-an-outage-of-the-default-shard.md) put all of the nodes' writes of Nodes in one window. Registrations filled it, and a status waits for only 5 s.

**Fix.** Registrations, statuses and other writes each have a window, since a webhook's rule can match any one of them alone.

We did not make the window narrow only while the shard is down. A request that waits for a webhook holds a seat at `node-high` too, so enough of them would shut out forwarded renewals.

**Tests.** `TestAHungWebhookForOneSortOfWriteToNodesHoldsUpNoOther`, whose three cases failed before. In the tester's case, none of 200 statuses failed, and the nodes still took 40 s to join.
`TestAnAPIServerHoldsFewRequestsForNodesWhileTheirShardIsDown` had a status refused behind other patches.
It now fills the windows of statuses and registrations too, and has a status refused behind statuses.

**Cost.** In an outage, kubelets' requests fill four windows of a gateway and no longer three. That is 16 of an apiserver's 73 seats, so by arithmetic it bears four gateways and no longer six.
Nodes still join slowly behind a hung webhook. One that hangs for some nodes' statuses [can still stop the others at first](a-few-nodes-hung-statuses-stop-all.md).

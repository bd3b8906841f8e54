# A partition passes for an outage of the rules

A limit in the manual, since [its proof holds](../nine-limits-checked.md). No gateway can fix it and keep renewals going.

**Found by** a review of [the fix for an outage of the rules](an-outage-of-the-rules-fails-renewals.md). A gateway and all its apiservers are cut off from the rules' shard, and a webhook is added on the other side. The gateway goes on writing past it.

**Why no fix exists.** Take two runs. In one the shard's replicas are paused. In the other they are cut off from everything that the gateway reaches, and commit a webhook.
The gateway and its apiservers get the same messages in both, so they act alike. Renewals are promised to succeed in the first, so they succeed in the second.

| In both runs, the gateway could | Result |
|---|---|
| Refuse the writes | Every node is declared dead in an outage of the default shard |
| Forward them | Its apiservers have the same old rules, and store the same writes. Each costs them about 30 times the CPU |
| **Write directly by the apiservers' last rules** | Chosen |

**Test.** `TestAWebhookThatIsAddedBeyondAPartitionStopsDirectWrites` is the expected failure, with mock apiservers. It also checks that the webhook counts once the partition has healed.

**Checked** by a reader who did not write it. The proof holds if the rules' shard is cut off from everything that the gateway reaches. It covers renewals, but not Events, which nobody promises to store in that outage.
Nor does it cover a partition in which some router that the gateway reaches still hears that shard. In both, the table's second row still holds: the apiservers would store the same writes, so only refusing more than Kubernetes does would help.

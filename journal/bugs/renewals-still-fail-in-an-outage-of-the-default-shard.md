# Renewals still fail in an outage of the default shard

**Found by** an independent tester, after [the first fix](an-outage-of-the-rules-fails-renewals.md). 1,000 nodes wrote 100 statuses a second, on three cores. With no fault, no renewal failed.

| Gateway | Alone on the cores | Beside other clusters |
|---|---|---|
| Direct, while one user makes 30 gets a second | 179 of 4,500 renewals got 429 | 3,611 failed, and 1,385 with 22ef8551. With retries, 872 nodes went over 40 s without a renewal |
| The same, with an exempt FlowSchema for the gateway | None failed | 123 and 2,222 failed |
| Forwarding, with no such user | 188 tries failed, and no node went over 40 s | 2,058 of 4,500 failed, and 111 of 3,000 with 22ef8551 |

**Cause.** The gateway's checks share the priority level `global-default` with users' requests, which hang on the dead shard. Its evidence expires, and at a timeout `inspector.run` forgets all findings.
After about 35 s, the gateway [cannot read the caches](unreadable-rules-count-as-fresh.md) either.
Forwarded renewals then queue in `node-high` behind hung statuses. The status gate does not bound those, since it frees a seat after `longestSeat`.

**Fix.** It has three parts.

- `node-high` serves only the nodes' Leases and their requests for Nodes. The latter now pass a `gate.Window`, which each answer from the store sets to four more than are under way, up to 16 for each apiserver.
  An outage therefore finds it narrow, with no timer. Writes, reads and cached reads have one each, since a cache's answers would widen a shared one. This part alone keeps forwarded renewals going, with no FlowSchema.
- The manifest for `--direct` exempts the gateway's own checks from priority and fairness.
- When an apiserver says that it has dropped its cache, a mirror that has read a cache in this outage keeps its rules, as that apiserver's admission does. Any other refusal still makes them stale.

| Not chosen | Why |
|---|---|
| `MostOverdue` at the status gate | It misses gets and lists, and hung statuses of pods would shut out those of Nodes |
| Refuse once a few requests are overdue | Whenever those time out, all waiting nodes rush in before the next is overdue |
| A priority level for Leases | A gateway is promised to need no FlowSchema |

**Tests.** `TestRenewalsOutlastAnotherShard`, with a real apiserver, `TestAnAPIServerHoldsFewRequestsForNodesWhileTheirShardIsDown` and `TestTheLastRulesOutlastTheAPIServersCaches`.
The first passed with no fix until we saw that the standard layout keeps Nodes in a shard of their own, and not in `default`.

| Shard that is down | Before | After, in 80 s |
|---|---|---|
| `nodes` | All 10 nodes of the forwarding gateway got 429 within 12 s | None of 3,128 renewals failed |
| `default` | With the first two parts alone, none failed, but only 716 were direct | None of 2,976 failed, and 1,570 were direct |
| `pods` | None failed in 12 s | None of 2,969 failed, with the first two parts and two apiservers |

**Cost.** A gateway has at most 16 of the nodes' writes of Nodes under way for each apiserver. A webhook that takes a second would hold those to 16 a second.
If four in a row hang, the others wait for one to end.

**Limit.** In an outage each gateway leaves 12 hung requests, spread over the apiservers, and more for the first seconds. By arithmetic, over six gateways for each apiserver can still fill its 73 seats.
[A later fix](a-hung-webhook-for-new-nodes-stops-statuses.md) made that 16 requests, and four gateways.

# Renewals still fail in an outage of the default shard

**Open.** No fix was tried, and it has no test yet. 22ef8551 has it too.

**Found by** an independent tester, after [the first fix](an-outage-of-the-rules-fails-renewals.md). 1,000 nodes wrote 100 statuses a second, on three cores. With no fault, no renewal failed.

| Gateway | Alone on the cores | Beside other clusters |
|---|---|---|
| Direct, while one user makes 30 gets a second | 179 of 4,500 renewals got 429 | 3,611 failed, and 1,385 with 22ef8551. With retries, 872 nodes went over 40 s without a renewal |
| The same, with an exempt FlowSchema for the gateway | None failed | 123 and 2,222 failed |
| Forwarding, with no such user | 188 tries failed, and no node went over 40 s | 2,058 of 4,500 failed, and 111 of 3,000 with 22ef8551 |

**Cause.** The gateway's checks share the priority level `global-default` with users' requests, which hang on the dead shard. Its evidence expires, and at a timeout `inspector.run` forgets all findings.
After about 35 s, the gateway [cannot read the caches](unreadable-rules-count-as-fresh.md) either.
Forwarded renewals then queue in `node-high` behind hung statuses. The status gate does not bound those, since it frees a seat after `longestSeat`.

**Fix to try.** Bound the statuses that the apiservers hold, as `MostOverdue` does for Events. That would cover both kinds of gateway. Also ship a FlowSchema for the gateway's user.

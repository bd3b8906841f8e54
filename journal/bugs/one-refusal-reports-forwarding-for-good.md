# One passing refusal has the gateway report forwarding for good

**Found by** an independent tester. One Event came while the event routers restarted. 75 s later `keyspace_gateway_direct` was still 0, so KeyspaceGatewayNotDirect would have fired at an idle gateway.

**Cause.** The store's refusal stood until a write was stored, and none came.

**Fix.** It lapses a minute after the last refusal, unless it was a denial, which lasts until somebody changes a rule. In the tester's case, the gauge was then back at 1.

**Test.** `TestOnlyADenialIsReportedLongAfterTheLastRefusal`.

**Cost.** The alert misses a shard that is down at a gateway that gets less than one write a minute for it.

**A bug in this fix,** found by another independent tester. Only the first refusal was kept, so a denial that followed a passing one lapsed with it. A denial now takes its place. A new case of the test failed before.

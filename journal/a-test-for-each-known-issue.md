# A test for each known issue

**Problem.** Each open bug in the README should have a test that is expected to fail, so that its fix is noticed. Twelve of 33 entries had none, and most of those were figures of one large run.

| Entry | What became of it |
|---|---|
| The gateway repeats a request whose 403 came from a proxied backend | **Fixed.** Such a 403 is passed on. So is a starting apiserver's own refusal of a `proxy` request, as it would be with no gateway |
| Late apiservers deny a new pod's needs | `TestANewPodsNeedsAreMetIfAnyAPIServerKnowsOfIt` |
| Routers keep a stripe's slow follower | `TestAStripesFeedLeavesAFollowerThatIsAlwaysLate` |
| A contended swap times out on a slow network | [Fixed for a swap that fails](bugs/a-contended-swap-on-a-slow-network.md). The rest is below |
| A watch that waits for a stripe never ends at a router that is cut off | A limit, in `docs/stripes.md`. That router cannot tell this from an outage of the whole shard, which a watch must outlast. etcd's members behave alike |
| Kubernetes 1.38's GETs take 3 s beside a dead stripe | A limit, on the same page. [No honest answer is quicker](revisions-with-no-event.md#a-dead-stripe) |

These stay among the known issues, marked, with **no test.** The last three were found in the last minutes before the final checks.

| Entry | Why it has none |
|---|---|
| A contended write comes close to timing out | None of 79 runs timed out, and an expected failure must show every time |
| 116 of 60,000 nodes were marked when all reconnected | It took 74 machines, and most of those nodes were on two that were starved |
| A stripe's leaders circle on full links | Seen once, with 120,000 nodes. The simulation could play it |
| Lists of 200,000 TTL leases slow renewals | It needs few cores, and its cause is unknown. A test could play it |

These were figures of large runs, and have no test either. They are now limits, or with the other figures.

| Entry | Where it is | Is it a bug? |
|---|---|---|
| The lease p99 passes 100 ms when a gateway fails, or many nodes reconnect | The README's limits | A node cannot renew before it has a connection |
| Gateways on full links were slow for 60,000 nodes, and 13,984 watches were once closed or behind | Gone | Two were, and have fixes with tests: [gateways share work](sharing-work-among-gateways.md), and [leave an apiserver that lags](an-apiserver-that-lags.md) |
| A router merges pods' changes on one core | The README's limits, corrected | [The bound is one TLS connection](a-watch-that-cannot-catch-up.md), and not the merge |
| On stripes, pod watches lag 0.3 s in a job's first second | `docs/performance.md` | Unknown. [A job's first second fills the links](the-first-second-of-a-job.md) |
| A shard stores half as much after its leader restarts on a full link | The same page | Unknown. [Resends were bounded](relaying-the-log.md#a-follower-that-catches-up-changes-its-way), and I found no later timing |
| One flood in five had a lease p99 of 97 ms | The same page | Unknown. It kept the promise, and its report was not saved |

## An alert that the manual told operators to silence

`KeyspaceGatewayNotServing` fired for any feed that was not open, though an operator may take Secrets out of the gateway's role.

| Option | Verdict |
|---|---|
| Do not count a feed that is forbidden | The alert's usual cause is a role that was never applied |
| Label feeds by resource, and leave Secrets out of the rule | The role's file lets any resource be left out |
| **Count forbidden feeds apart, and fire for them only while no feed is open** | Chosen |

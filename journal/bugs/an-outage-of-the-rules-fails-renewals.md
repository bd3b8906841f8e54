# An outage of the rules' shard fails renewals

**Found by** an independent tester, who took the default shard's quorum while 1,000 nodes wrote statuses. Up to 48 of 4,000 renewals got 429, with a p99 of 2.5 s. 22ef8551 refused none.

**Cause.** [An earlier fix](a-cut-off-apiserver-hides-a-new-webhook.md) made direct writes depend on a consistent list of the rules. With their shard down, every renewal was forwarded, and queued in the apiserver behind statuses that hung.

**Fix.** The gateway now reads each kind of rule in the store itself, twice a second. If that fails for a second, and no apiserver answers a consistent list either, it is an outage.
The gateway then goes on by the apiservers' caches, visits those in turn, and lists anew afterwards. An apiserver that alone is cut off still vouches for nothing.
A consistent list that is silent for 250 ms is also repeated at the next apiserver, and the mirror moves to the first that answers.

| Option | Verdict |
|---|---|
| Have the store show that the shard has committed nothing since | Impossible. One replica cannot tell two that are paused from two that commit without it |
| A FlowSchema for Leases | Every operator would have to add it, and apiservers that were sized for direct writes would still get all renewals at once |
| **Judge by the caches while nobody can do better** | Chosen. An apiserver judges a forwarded write by the same caches, so forwarding shut no door |

**Limit.** If a partition cuts the gateway and all of its apiservers off from the rules, a rule that is added on the other side takes effect only when that heals, for direct and forwarded writes alike.
Beside an etcd that holds the rules, or where the store denies it those keys, the gateway cannot tell an outage, and forwards. Our first version took both for one, which [opened a door](unreadable-rules-count-as-fresh.md).

This was [not enough](renewals-still-fail-in-an-outage-of-the-default-shard.md).

**Tests.** `TestTheLastRulesHoldWhileTheirShardIsDown` and `TestAnAPIServerThatHasTheRulesOutweighsAnOutage`.

**Cost.** 32 small reads of the store a second for each gateway. Not measured.

**Left to that later fix.** A gateway with no `--direct` had the same failure, as it had in 22ef8551: 112 and 148 of 4,000 renewals got 429, in one run each. Statuses give up their seats after 250 ms, so nothing bounds how many hang in the apiserver.

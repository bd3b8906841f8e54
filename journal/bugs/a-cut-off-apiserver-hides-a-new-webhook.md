# An apiserver that is cut off hides a new webhook

**Found by** an independent tester, who cut one of two apiservers off from the store, and added denying webhooks through the other. Gateways stored the denied Events for up to 13.7 s, where 5 s is promised.

**Cause.** A watch that ended on time counted as fresh evidence. It shows only that the mirror has what that apiserver's cache has. The same held for an apiserver's answers about roles.

**Fix.** Before each watch, and before its answers about roles count, an apiserver must answer a consistent list of one object. Mirrors also prefer the healthiest apiserver, and leave one that fails.
Health alone would not do, since a cache can be stale while `/readyz` passes.

Reading found two more of the kind. A mirror whose version was ahead of a restored store saw no change for good, as another tester then showed with a restored etcd.
It now lists again if the store is behind it, no apiserver was ready, or its evidence has lapsed.
And the 30 s of a token left out the 10 s for which an apiserver caches it, so the gateway's own part is now 20 s.

**Tests.** `TestNoWriteIsClearedByRulesThatMayBeStale`, and `TestATokenCountsOnlyWhileAnAPIServerVouchesForIt`.

**Cost.** While the shard with the namespaces and webhooks is down, nobody can show the present rules, so all writes were forwarded after 5 s. That [failed renewals](an-outage-of-the-rules-fails-renewals.md), and was changed. A gateway makes about six more small lists a second.
A node with a token is asked about at each renewal, and no longer at every second one. Not measured.

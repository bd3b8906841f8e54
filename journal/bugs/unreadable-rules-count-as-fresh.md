# Rules that cannot be read count as fresh

**Found by** an independent tester, with the rules in an etcd beside Keyspace, and again with every unified port cut off. The gateway's role lost its right to list and watch webhooks, and a denying webhook was added.
For all 30 s tried, the apiserver refused Events that the gateway stored. 22ef8551 forwarded them.

**Cause.** Our fix for [an outage of the rules](an-outage-of-the-rules-fails-renewals.md) made three mistakes.

| Mistake | Fix |
|---|---|
| A store that lacked the rules, or denied them to the gateway, counted as down | It counts as down only if the gateway has seen a namespace in it, and a read fails with something other than a denial |
| Any failure of the consistent list then counted as an outage | A 401, 403, 429 or other refusal from any apiserver rules an outage out for that round |
| In an outage, the mirror renewed its evidence before it read a cache | Only a list or watch that succeeded renews it |

**Test.** `TestRulesThatAreRefusedGoStaleInAnOutage` covers the last two. The first has no test of its own.

**Cost.** An outage of the rules has writes forwarded after 5 s if the rules are in etcd, if the store denies them to the gateway, or if the apiservers refuse its lists.
The last happens in any long outage: about 35 s in, the apiserver answered reads of its caches with 429, probably because it was rebuilding them. [Renewals then fail](renewals-still-fail-in-an-outage-of-the-default-shard.md).
In a run of 40 s, none of 4,000 did. In one of 80 s, 1,805 of 8,000 got 429, against 1,788 with the gateway of 22ef8551. We did not make that run before the fix.

# Sorted lists on stripes were falsely too large, or filled the router

**Found by** an independent test of stripes.

**How it showed.** The newest 32 of 220 values of 1.4 MiB, which are 44 MiB, got `the response would be too large`. A sorted list of 700 MiB with no limit was
rightly refused, but only after it had taken the router to 2 GiB.

**Cause.** Each stripe was asked for 64 more than the limit, with their values, and the sum was checked last.

**Fix.** The router sorts keys and numbers, and then fetches the winners' values, a page at a time, until they pass the limit. With no limit it has the stripes measure first.
To sort by value it merges the stripes' own orders, holding one page of each.

**Test.** `TestAStripedShardHasOneLimitForAReply` in `conformance/etcdapi`. `TestStripedShardAnswersAsEtcdDoes` checks the order.

**Cost.** One or two more round trips for a sorted list, and values that are sorted by are fetched twice. kube-apiserver sends no such list.

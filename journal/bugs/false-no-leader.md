# A healthy shard said `no leader`, and refused with no hint

**Found by** an independent check of clients' records.

**How it showed.** Of 24,000 calls with deadlines up to 3 ms, 582 to 1,477 got `no leader` from an idle, healthy shard, and 4 to 26 got `too many requests` with no `retry-after-ms`.

**Cause.** A read or write whose time ran out was given `no leader` without a look at whether there was one. A write that was too late to send was refused by a path that set no hint.

**Fix.** While there is a leader, such a read gets `request timed out`, and such a write, which was not applied, `too many requests`. Every refusal of a write gets its hint where writes end.

**Test.** `TestAShortDeadlineIsNotTakenForAnOutage` in `conformance/etcdapi`. Before the fix, 317 and 5 of its 4,000 calls got the two answers.

**Cost.** None.

# A Revoke stays partial after the default shard has returned

**Open. Found by** an independent tester.

**How it showed.** The default shard was paused for 6 s under Revokes. Some leases ended there, but kept their keys and took puts in other shards.

**Cause.** The holder's intent lapses, and nothing looks at the part again before its TTL ends.

**Fix.** None was tried. The home could close such parts to puts when it returns.

**Test.** `TestARevokeIsFinishedOnceItsHomeReturns`, an expected failure.

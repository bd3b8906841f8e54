# A client that was denied `delete` made leased keys expire

**Fixed,** but for a race before `finalize`. **Found by** the author of [the guard](a-guard-refused-what-it-should-allow.md), who listed it as a known issue.

**How it showed.** The client moved another's key to a lease with the same TTL, which it did not renew. In a striped shard, or before `finalize`, a shorter TTL passed too.

**Cause.** The shard judged the move alone. A stripe knows no part's TTL, and only a home knows a lease's granter.

**Fix.** The shard now refuses every move but from the one lease that the write names. When it does, the router reads the key's lease, judges the move, and sends the write again with that lease named.
The new TTL must be no lower, and the client must have granted the old lease. Events are exempt from the second rule: they pass from gateways to apiservers, and nobody renews their leases.
"The old lease was never renewed" would need no exemption, but would leave every new lock open until its first keep-alive.

**What stays.** Before `finalize`, a shard knows no guard, so a key that is written between the router's read and the put can still be moved.

**Tests.** `TestAClientThatMayNotDeleteShortensNoKeysLife`, and the same before `finalize`. Without the fix, two and three moves passed.

**Cost.** A restricted client's move takes a second attempt and three or four reads. Not measured.

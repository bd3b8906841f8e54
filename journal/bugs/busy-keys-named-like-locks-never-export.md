# Busy keys that were named like a lock's never exported

**Found by** an independent test of moves. 15,000 keys `/services/<lease in hex>` took 3,000 puts a second. There was no fence in 130 s, and a slow queue beside them was blamed and lost its order.

**Cause.** [Giving up order](a-busy-store-never-exports.md) spared every change of a key with such a name, and took half of whatever else was pending, however little.

**Fix.** Locks and elections go by creation alone. So those keys' later changes count towards the busiest prefixes, and are given up with them. Nothing is given up if it is less than a tenth of the backlog.
The same load then cut over in 28 s, with a freeze of 0.4 s, and only `/services/` was named.

**Since.** An export [gives up no order at all](a-busy-store-never-exports.md), so this rule and its test are gone.

# A shard served nothing after the catalog forgot two of its splits

**Found by** an independent tester of [the fix for one](a-recovered-catalog-forgets-a-split.md).

**How it showed.** Both splits were refused when they were repeated, with the advice to use "the same prefix, name and flags". So was that of a shard which had grown since its split, though the flags were the same.

**Cause.** `split` knew the logs to be the right ones only if the old shard lacked exactly that prefix. It also wanted as many replicas as the logs had seats.

**Fix.** A machine that takes a file without a split-off shard that it ran labels that shard's log with its prefix, and with the splits that must come first.
`split` goes by the label, and asks only that the old shard has none of those keys. It takes the number of replicas from the seats.

**Not chosen.** To ask only that, with no label, would let an operator pair one shard's name with the other's prefix. No command could take that back.
Nested splits in the wrong order would likewise get the wrong parent, whose TTL leases they use.

**Limit.** A log has no label if a supervisor of 22ef8551 took the recovered file. If none of a shard's logs has one, the earlier rule holds, so it must be the last to be repeated.

**Test.** `TestTwoSplitsOfOneShardThatTheCatalogForgotAreRecalled` failed without the fix.

**Cost.** One small file in each such folder.

# A Revoke stays partial after the default shard has returned

**Found by** an independent tester.

**How it showed.** The default shard was paused for 6 s under Revokes. Some leases ended there, but kept their keys and took puts in other shards.

**Cause.** The holder's intent lapses, and nothing looks at the part again before its TTL ends.

**Fix.** The holder keeps such a part in doubt until its home has answered. Meanwhile it refuses only what names that lease or its keys, and it then finishes the Revoke.

**Test.** Those in `conformance/etcdapi/revokedoubt_test.go` replaced the one that marked it.

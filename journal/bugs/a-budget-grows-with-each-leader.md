# A shard passed its budget further with each new leader

**Found by** our own review, and shown by an independent test: 111, 138, 153, 169 and 187% under five leaders.

**Cause.** Each key of a full shard may grow a little, so that renewals and deletion timestamps pass. The leader alone remembers how far, and that room had no ceiling.

**Fix.** A quarter past the budget nothing grows but a renewal, by 32 bytes a key under each leader. Tenants' shared room now ends a ninth past the budget,
so that under one leader every key still has its own eighth below the ceiling.

Our first fix exempted only regular keys. A second reader saw that leader elections renew too often to be regular, and would be refused for one byte.

**Options.** No rule without memory can give every key room and bound the sum: whatever size a key has, it must allow one byte more. Keeping each key's limit in the state would cost memory for every key, and a format.

**Cost.** A client that grows all its keys under several leaders can take the shard to the ceiling. A deletion timestamp is then refused too, until the budget is raised or keys are deleted outright.

**Test.** `TestNewLeadersTakeAShardNoFurtherThanAQuarterPastItsBudget`.

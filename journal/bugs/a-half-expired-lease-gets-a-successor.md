# A half-expired lease got a successor

**Found by** an independent tester, by reading. A test then showed it on the shards' real states.

**How it showed.** An export leaves out a lease of which a part has expired. If that lease was unrenewable too, its other keys got a whole TTL in etcd. And the error for two leases with one ID named the successor's, which nobody can revoke.

**Cause.** Leases were renamed to their successors first, and both steps then went by the wrong ID.

**Fix.** Remnants are found first, and get no successor in their home or in a shard with a part. A renamed lease keeps its client's ID for messages.

**What stays.** A part whose lease has just expired in a home that has had a loss looks like one whose lease was lost. Its keys get a successor, and so expire late, never early.

**Tests.** `TestALeaseThatHasOutlastedAPartGetsNoSuccessor` and `TestAClashNamesTheIDThatCanBeRevoked`. Both failed before.

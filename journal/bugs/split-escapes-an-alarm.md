# A split escaped an alarm

**Found by** an independent test of splits.

**How it showed.** The port listed `NOSPACE`, and took puts under the moved prefix.

**Cause.** An alarm is each shard's state, and a split copies only keys and leases. The same held for an export's fence and an unfinished import, as an independent test of the
operator's tools found: the new shard served, and took writes, beside the live etcd.

**Fix.** A split is refused while the old shard has either, at its start and again before its fence.

**Test.** `TestASplitIsRefusedUnderAnAlarm`, `TestASplitIsRefusedInAClosedCluster`.

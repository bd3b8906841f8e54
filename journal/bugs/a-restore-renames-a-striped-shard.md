# A restore took a striped shard under a new name

Found by an independent test of the operator's tools. For leases with keys in that shard, TimeToLive then failed, and Revoke timed out.

**Cause.** The backup's stripes were matched by their keys alone, and the default shard's records of its leases' copies kept the old name.

**Fix.** The restore is refused, as it is for a shard without stripes.

**Test.** `TestARestoreRefusesANewNameForAStripedShard`.

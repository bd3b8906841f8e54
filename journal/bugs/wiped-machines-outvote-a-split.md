# Two wiped machines could not recover a shard that was split off

**Found by** an independent test of backups. They started from their first file, `recover` missed the new shard, and `apply` advised discarding its last copy.

**Cause.** Their old file counted as two votes against the survivor's.

**Fix.** An [unconfirmed](an-edit-that-was-not-applied.md) machine has no say. When one learns, it and others like it count as agreeing, if no confirmed machine disagrees.
Peers on such machines run no replica, so nobody waits for their word.

**Test.** `TestTwoWipedMachinesLearnASplitFromTheThird`.

**Cost.** If a machine from before a restore is the only used one that answers, a wiped machine follows it.

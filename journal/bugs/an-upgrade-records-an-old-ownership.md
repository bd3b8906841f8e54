# An upgrade could record that a shard owns a prefix that was split off

**Found by** an independent test of the operator's tools. Under the first release a machine had lost its disk, and ran its file from before a split.
Its replica was the first to lead after the upgrade. The shard then took that machine's router's writes to the prefix, which the owner never got.

**Cause.** A state with no ownership took the one in its leader's own file.

**Fix.** Replicas tell each other their ownership as they connect. The first leader records the least that it or any replica which answered its call for votes has, since splits only take keys away.
A peer of another history does not count, as it may be from before a restore. If most machines have the old file, commands already refuse. Their advice no longer discards the other machine's directory unless there was a restore.

**Test.** `TestALeaderWithAnOldFileDoesNotRecordKeysThatWereSplitOff`. Each replica has the old file in turn, since who leads first is chance. Without the fix it failed in 7 of 10 runs.

**Dropped after reading the old code.** Having `restart --together` spread the newest file first: the first release's supervisor refuses a shard that it did not see being copied.

**Cost.** One more field of a replica's hello is filled.

**A mistake on the way.** At first every hello between replicas carried the ownership. After a split, `keyspace check` was then refused like a router with an old map, which `TestMachinesAreSplit` showed.
Only Raft's connections carry it now, and `TestReplicasThatStartedBeforeASplitAreStillCompared` guards that.

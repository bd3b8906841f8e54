# A second import copied nothing, and said that it was complete

**Found by** an independent test of clients. An import was given up after its cutover, etcd was disarmed and took writes, and the next import exited 0. Keyspace served a deleted Secret.

**Cause.** A run that found every shard open believed them.

**Fix.** The step that opens a shard records etcd's revisions there. "Complete" needs one of this cluster's alarms on each etcd, and those revisions. The first run checks both again once it has opened.
An export had the same mistake: after a cutover, any etcd with keys passed for its target. It now records which etcds it cut over to, and refuses others.

**Tests.** `TestAnImportThatWasGivenUpIsNotComplete`, `TestAnExportIsNotFinishedByAnotherEtcd`.

**Cost.** Snapshots take format 4. After a cutover by an earlier release there is no record, so only the alarm is checked.

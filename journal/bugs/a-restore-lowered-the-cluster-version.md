# A restore lowered the cluster version

**Found by** the author of cluster version 10, who tried each way of making a group once there were two versions. No release had it.

**How it showed.** After a restore of a finalized cluster, its striped shards ran by version 9, and so did any shard that started empty. They lacked every fix that needs version 10, until someone ran `finalize` again.

**Cause.** Such a state is built anew, and a new state has the first version.

**Fix.** A rebuilt state takes its sources' version, and every restored log requires the highest in the backup. It is not simply the build's newest, since a machine may be restored during an upgrade that can still go back.

`recover` had the same fault for a lone replica that begins again empty, and now gives it the other shards' version. A cluster's only shard has none to go by, and `status` then asks for `finalize`.

**Tests.** `TestARestoreKeepsTheClusterVersion` and `TestAShardThatBeginsAgainKeepsTheClusterVersion`.

**Cost.** A restore reads the first block of the backup's files once more. Not measured.

# A split of a listed prefix kept another shard from being restored alone

**Found by** an independent test of the operator's tools. After a split had taken one of a shard's listed prefixes whole, another shard's only machine could be restored with neither file, in 3 of 3 runs.

**Cause.** Such a split shortens the source's list. The restore compared that list with the backup's, though the source was not being restored.

**Fix.** While the cluster runs on, a source is compared with the prefixes that shards split off since have taken from it. The source's own machine is still refused, as is a restore of the whole cluster with that file.

**Not built:** comparing only this machine's shards. What the default shard owns depends on every other list.

**Test.** `TestAMachineIsRestoredAfterASplitTookAListedPrefix`.

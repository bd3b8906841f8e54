# An interrupted split blocked every backup

**Found by** an independent reading of the manual's promises, and a tester of the operator's tools.

**How it showed.** After `split` was killed, `backup` refused until the split was repeated. An archive could not begin, or take a new full copy. One that ran kept its old rules, so a restore lacked a later denial.
`status` also said "Cluster version: 9. An upgrade is under way", as it did for a moment in a change of stripes.

**Cause.** Any copying shard in the file stopped a backup, though the old shard has all the keys until the cutover. And a new group is founded in the first version, which counted as the cluster's.

**Fix.** While no command holds the catalog, backups go by the file without the copying shard. So a restore is of the cluster before the split.
Before and after each copy, the old shard must have no fence and own the keys, and no operation may have begun since. The last keeps a fence that came and went meanwhile out of the saved state.
`status` leaves groups that are still copying out of the cluster's version.

**Test.** `TestAClusterIsBackedUpThoughASplitWasInterrupted`, which kills a split in its cutover, restores the backup, and splits again.
My first version left the routers' ports for the new shard in the file, which the tester's script showed. `TestAFileWithoutItsSplitIsAsBefore` covers that.

**Cost.** A backup of such a cluster fails if another change begins meanwhile. No time was measured.

# Machines of one restore choose their first revisions alone

**Found by** reading [the catalog's limits](../the-catalog.md). It turned out to do no harm.

Three machines were restored with marks that put their epochs about 14 hours apart, in place of their clocks. In two runs, all 18 replicas of three shards, one of them striped,
began at one revision, and `check` passed. A group's founders take the highest of their epochs when they meet.
Shards on different machines may still begin at different revisions, and nothing is promised across shards.

Nothing was changed. `TestAMachineThatIsRestoredAfterAnApplyFollowsTheOthers` restores one machine with a later clock.

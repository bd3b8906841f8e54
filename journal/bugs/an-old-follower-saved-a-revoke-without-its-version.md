# A restore from an old continuous backup could not settle a Revoke

**Found by** an independent tester, who let 22ef8551's `backup --follow` run on through `finalize`, though the upgrade steps say to restart it first.
A moment amid a Revoke across shards restored at cluster version 9. Linearizable reads of shards with its keys got `no leader` until `finalize` was run, and `status` said healthy.

**Cause.** The old program saves a moment's lease records as they come, with the Revoke's intents, but [not the version](an-extract-lowered-the-cluster-version.md). Version 9 never settles an intent.

**Fix.** A replay that ends with an intent raises its state to the version that made it. A restore already gives every shard the highest version that it finds.
Other moments of such an archive still restore at version 9, which works, and needs `finalize` again.

**Test.** `TestAMomentAmidARevokeRestoresAtAVersionThatCanSettleIt`, and the tester's script. **Cost.** None.

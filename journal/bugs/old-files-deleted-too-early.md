# A moved replica's files were deleted before its copy had ended

**Found by** an independent test of changes, with a move that was run again and a crash during the copy.

**Cause.** The wait for the copy ended when the shard stopped committing, and the files were deleted whatever the shard's state.

**Fix.** The last wait ends only when the replica votes or is down. Files are deleted only while every replica votes; otherwise the command says that it kept them.

**Test.** `TestAMovedReplicasFilesStayUntilItVotesAgain`.

**Cost.** With a machine down, old files take their room until a later `apply`.

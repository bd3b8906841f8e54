# A Hold that never lapsed

**Found by** `TestSplitInterrupted`. After a split was killed, every repeat was told that another command was changing the cluster.

**Cause.** The catalog's leader counted the connections of one operation, and began again from zero whenever it was asked about another. The controller asks about the operation of the revision with which its round began.
Once a round could spend seconds settling an abandoned split, the next command could connect meanwhile, and the late question wiped its count. That command then counted as abandoned after 15 s.
If it was killed sooner, the count became -1, and its Hold stayed.

**Fix.** Each operation has its own count. `TestALateQuestionAboutTheLastHoldLeavesTheNextAlone` checks both harms.

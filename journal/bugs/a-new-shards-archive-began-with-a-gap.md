# An archive that began with its cluster had a gap

**Found by** one failure of `TestAnArchiveTakesNothingFromAnotherClusterOnTheSamePorts` in the whole suite. The code was as in fa530fa4.

**Seen.** A second after it began, the continuous backup said that the shard "has been restored or recovered, or other keys are in it", and took a second full copy. That first second could not be restored. The test took the warning for one about its other cluster.

**Cause.** A new shard serves before its leader's next entry records which keys it owns. A moment from between the two had no keys, so the next one differed.
A backup that was started as soon as `status` said healthy had that gap in 7 runs of 48.

**Fix.** A shard that has recorded no keys counts as having the layout's. The same runs then had a gap in none of 48.

**Test.** `TestANewShardThatRecordsItsKeysBreaksNoChain`. We first wrote one with a real cluster, but it passed 6 of 6 without the fix, since the window is so short. **Cost.** None.

# A test expected half a segment to go

**What happened.** The small case of `TestAFollowerThatWasAwayIsSentTheLessOfLogAndSnapshot` failed once under the race detector. The follower caught up from the log, and the test wanted a snapshot.

**Cause,** from its log and the code; it was not reproduced. The log is dropped in whole segments, and saving a snapshot ends a segment. A write that is appended while the snapshot is saved lands in the old segment, which must then stay.

**Fix.** The test was wrong. That case now writes until both replicas have saved a second snapshot, which covers all of the first segment. Its assertion and its waits are as they were.

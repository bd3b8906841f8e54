# A test expected half a segment to go

**What happened.** The small case of `TestAFollowerThatWasAwayIsSentTheLessOfLogAndSnapshot` failed once under the race detector. The follower caught up from the log, and the test wanted a snapshot.

**Cause,** from its log and the code; it was not reproduced. The log is dropped in whole segments, and saving a snapshot ends a segment. A write that is appended while the snapshot is saved lands in the old segment, which must then stay.

**Fix.** The test was wrong. That case now writes until both replicas have saved a second snapshot, which covers all of the first segment.

An independent reading found that writing without a bound could hide a fault in `NeededFrom`, so the second round is 12 writes. It also found that the assertion raced with the sender's log line, which it now awaits.

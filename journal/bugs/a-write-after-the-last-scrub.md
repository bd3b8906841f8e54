# A clean stop wrote to the log after its last look at the files

**Found by** an independent tester, once. The newest segment was replaced by its copy just before a clean stop, and the next start called the log lost. On a majority that would keep the shard down.

**Cause.** The copy was whole when the stopping replica read its files. `Close` then stored the commit index in the open file, which no longer had a name, and the witness counted that write.

**Fix.** The commit index is stored before the files are read.

**Test.** `TestACleanStopWritesNothingAfterItHasReadTheFiles` failed in 2 of 3 runs without the fix.

**Cost.** None expected, since the same write comes earlier. Not measured.

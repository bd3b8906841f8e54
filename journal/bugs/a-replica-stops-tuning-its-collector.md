# A restarted replica kept eight times its heap as garbage

**Found by** an independent tester, who restarted machines under a steady load.

**How it showed.** A replica with 33 MB of keys had about 515 MiB resident beside peers of 210, where the manual allows 32 to 128 MiB of garbage. It showed in three runs of seven.

**Cause.** The collector's percentage is set high for the tiny heap at the start, and set anew by a cleanup after each collection. Go 1.26.8 queues a cleanup on the processor that swept its object, and at the end of the sweep
flushes the queues of the processors that still exist (`cleanupQueue.flush` in `runtime/mcleanup.go`). Package `threads` lowers GOMAXPROCS when the load is light. If it did so during a sweep, the cleanup stayed on a processor that was gone, until the threads came back.

**Fix.** A finalizer takes its place. Those have one queue for the process. We know of no cost, and nothing else in the project uses a cleanup.

A ticker was the other way. It would wake every idle process, and leave a percentage in force for a heap that has since grown many times over.

**Test.** `TestTuningGoesOnWhileThreadsComeAndGo` lowers GOMAXPROCS during a hundred sweeps. Without the fix it failed in four runs of four, with "a heap of 64 MiB may grow by 800%" or the reverse.
Its first form checked only once, after the last sweep, and often passed without the fix: raising GOMAXPROCS again frees the cleanup.

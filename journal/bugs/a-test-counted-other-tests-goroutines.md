# A test counted goroutines that were not its own

**Found by** CI. `TestEachAskIsAnsweredOnceAndHoldsNoGoroutine` saw 2,509 goroutines, though it makes only 1,024 asks.

**Cause,** by reading. `runtime.NumGoroutine` is an unsynchronised estimate for the whole process, in which other tests have just ended thousands.

**The test** now counts the goroutines of its own bubble in a dump of the stacks, with the same bound. It still fails if each waiting ask is given a goroutine.

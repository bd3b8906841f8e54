# A directory's lock outlived its Close

**Found by** one of our own tests, which failed once on a very busy machine with "directory is in use by another process".

**Cause.** The lock belongs to the open file, and was released by closing it. A program that another goroutine is starting shares every descriptor until it is executed, and so kept the lock for a moment.
A supervisor that founds or restores a directory while it starts processes could meet the same.

**Fix.** Close unlocks first. It costs nothing.

**Test.** `TestALockIsFreeOnceClosedThoughProgramsAreBeingStarted`.

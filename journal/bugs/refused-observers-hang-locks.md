# Refused Observe calls hung every lock of a router

**Found by** two independent tests, of locks and of odd input.

**How it showed.** After a few thousand Observe calls of a name that spans shards, no waiting Lock on that port was ever granted. Each such Observe also ended with OK.

**Cause.** All callers of one identity shared a clientv3, and so one watch stream. That client deadlocks when two watches are refused together. The recipe dropped the watch's error.

**Fix.** Each wait opens a raw Watch stream of its own, and returns its refusal with the right code. A name that spans shards is refused before any step.

**Cost.** One stream on the pipe for each waiting call.

**Test.** `TestRefusedCallsOfTheLockServicesSaySoAndLeaveNothing/many_that_observe`. Without the fix its calls hung.

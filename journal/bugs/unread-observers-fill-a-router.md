# Observe streams that were not read filled a router

**Found by** an independent test of locks.

**How it showed.** 100 unread streams and 445 values of 64 KiB took a router from 33 MiB to 3,000.

**Cause.** The router's own clientv3 read every event at once and queued it without limit, out of sight of the port's bound on unread bytes.

**Fix.** A call reads its raw Watch stream only after its last reply was sent. The stream's window is fixed at 64 KiB, since gRPC's own grows to 16 MiB.
The batch in hand is charged to the client's connection. An observer that is behind is a position in the router's shared history, like any watcher.

**Cost.** An observer that falls behind a compaction now gets that error, where it had its own copy of everything.

**Test.** `TestObserversThatDoNotReadTakeLittleMemory`: 863 MiB without the fix, against a bound of 375.

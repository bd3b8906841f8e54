# One delete took a router to gigabytes

**Found by** an independent test of clients. 200 connections watched a prefix without `prev_kv`, and one with it. One delete of 100,000 keys took the router from 28 MiB to over 3 GiB.

**Cause.** Each watcher left out `prev_kv` for itself, as two small parts an event, and a connection copies small parts. So each stream held its own copy of the revision.

**Fix.** A run of 256 KiB or more is sent from one stripped copy of its page, which all watchers share and the history counts.
Making every stream wait while the port is over its limit was not built: one stalled client would then delay small watchers.

**Test.** `TestWatchersWithoutPrevKVShareALargeRevision`. Without the fix, 14 MB of responses took 96 MB.

**Left, by reading.** A filter or a range that picks every other event of one large Txn still makes small parts, which each connection copies.

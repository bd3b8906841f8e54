# Unread `/metrics` pages exhausted a router

**Found by** an independent test of odd input. One HTTP/2 connection asked for 200,000 pages and read none, and the router passed 4 GiB.

**Cause.** A page counted 2 KiB when it was let in, all ran at once, and each answer was kept whatever the port held and for ever.

**Fix.** A connection may have 64 pages open, and each counts 1 MiB until it is built. Its answer is then kept or dropped as a call's reply is. A page with no room is refused as a stream, which clients may retry, and no longer with 415.

**Test.** `TestUnreadPagesAreFewAndAreDropped`.

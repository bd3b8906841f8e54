# Replacing the authority failed the writes in flight

Found by an independent test of the fix that ends a connection with its certificate. At the manual's third step, 14 to 73 lease puts of 50 writers ended `Unavailable`, with no known outcome.

**Cause.** That fix closed the socket at once. `TestAuthorityRotatesUnderWrites` had been changed to write through a new connection, so it did not see that.

**Fix.** The client port drains such a connection. It sends GOAWAY, takes no new call after 100 ms, and answers the calls that had arrived whole. Streams and half-sent calls end after 500 ms.
Closing the socket after a fixed second was considered and not built: it would still fail a slow write.

**Test.** `TestAuthorityRotatesUnderWrites` has one client from start to end again, on the connection that its old certificate opened. As the second step asks, it has the new
certificate for its next handshake. It has 16 writers now, and fails without the fix.

**Cost.** The socket can stay open for up to 15 s, for answers that are slow or unread. Connections between processes, and to admin ports, are still closed at once.

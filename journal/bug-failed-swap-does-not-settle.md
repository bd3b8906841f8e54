# A failed swap does not settle a put that passed its deadline (open)

**Found by** an independent test of [settled writes](bug-late-write-after-read.md).

**How it shows.** A quiet connection 50 ms away puts with a deadline of 62 ms. After that, a swap whose compare fails finds no key with its Get, and then the put lands:
15 of 16 times, and 16 of 16 on 29af93a. After a plain get, 0 of 15.

**Cause.** On a quiet connection the router cannot tell how long a request was on its way, so `lifeOf` gives the write a short life past the client's answer to a ping.
Only a linearizable read ends that life early, and a swap counts as a write.

**Options,** neither tried: keep connections pinged, and refuse a write whose deadline is nearer than the last ping is old; or count a swap that fails as a read.

**Test.** `TestAQuietConnectionsWriteIsNotSentAfterItsDeadline`, marked as a known bug, shows the late write at the router. It does not run the swap.

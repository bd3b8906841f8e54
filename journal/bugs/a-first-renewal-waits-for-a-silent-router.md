# A node's first renewal waits for a silent router

**Found by** an independent tester, who cut off one of two lease routers. A renewal of which the gateway had no copy took over 7 s, in two runs of four.

**Cause.** Only the swap went through a second router. The read before it did not, nor did a node's get of its Lease, or the grant of a TTL lease, for which all Events wait.

**Fix.** Every call that writes no key now takes the same second try. `TestReadsAndGrantsPassASilentRouter` shows it.

**Cost.** A timer for each read. Not measured.

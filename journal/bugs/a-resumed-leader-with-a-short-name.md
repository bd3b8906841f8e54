# An export cut over past the waiter of a resumed leader with a short name

**Found by** an independent test of exports, as what [an earlier fix](a-redirected-client-remembers-numbers.md) left open.

**How it showed.** A leader campaigned with the chosen lease ID 1, and resumed with lease 3. A candidate waited with lease 2. The export cut over, and a redirected waiter would have won too.

**Cause.** The leader's key was no longer named for its lease. Only names of 8 to 16 hex digits counted then, since counting all shorter ones had refused plain numbered keys.

**Fix** (`export_waiters.go`). Two facts tell most plain keys from a resumed leader's. A key changes its lease only by a put, so its version is over 1. And a rival has another session.
A short name now counts if both hold, beside a key that is named for its own lease. Keys that share one lease still pass, and so do any with no such neighbour.

**Cost.** A plain key such as `/a/12` that has a lease and was put twice is refused beside `/a/7` on lease 7. The store holds just the same for an election, so it needs `--will-restart`.

**Limit.** A candidate that waits for a short-named leader of its own session is not noticed. clientv3 lets all users of one session win together anyway.

**Tests.** `TestAnExportDoesNotCutOverPastTheWaiterOfAResumedLeader` and `TestAResumedLeaderWithAShortLeaseIDHasItsWaiterNoticed`. Both fail without the fix.

# A restore held a 5 s lock for a month

**Found by** an independent review of [the fix for keys that change their lease](a-restore-drops-a-key-that-moved.md), which caused it. With 40 clients taking locks, in a shard that had one key with a 30-day lease, 7 and 9 of 20 backups did it.

**Cause.** A lease that is granted just before its holder is saved, and ends before its lender is, is in neither of the lender's two states. Its copy has no TTL. The backup gave it the longest in use in the holder.

**Fix.** The backup looks for the lease in all its reads of that lender, which are one for each holder. If none has it, it gets 60 s.
In the review's script, 0 of 20 backups now have the long TTL. In a second run 4 of 20 had a guess, and 62 s after the restore of one every lock was free.

**Still open.** The 60 s are a guess too. A shorter lock is held that long, and a key that had moved between longer leases ends then unless it is written again.
Beside 25,000 other leases, with 30 keys that change their lease all the time, 0 to 26 of them got the guess in 8 backups.

| Option, none of them built | Why not |
|---|---|
| The shortest TTL in use in the holder | It is still a month if the backup sees no other lock, and it can end a moved key in 2 s |
| Do not bring such a lease back | The key that moved is deleted at once |
| Ask at the end which lease each such key has now | That lease may be gone before its TTL is read, and the backup would need a router for stripes |
| A copy has its lease's TTL | It changes the protocol, the log and the state |
| Replicas remember the TTLs of shared leases that ended lately, and the backup asks | It would be exact unless they restart or the list overflows, and is the one to try next. It adds to every replica's apply path and admin port |

**Tests.** `TestARestoreGivesNoKeyTheTTLOfTheShardsLongestLease`, which also marks what is open, and `TestAnEndedLeaseIsTracedToItsLenderAndItsTTL`.
`TestARestoreKeepsKeysThatMoveFromLeaseToLease` got the right TTL from the old guess only because all its leases have the same. It now marks a TTL of exactly 60 s as this bug, and fails on any other wrong one.

**Later.** Fixed. [Each shard now times its own part of a lease](../timing-leases-in-parts.md). A shard's file has its keys' time, so nothing is guessed.

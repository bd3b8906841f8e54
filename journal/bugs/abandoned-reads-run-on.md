# Reads ran on after their callers had gone

**Found by** independent tests of floods and of odd input.
- 15 s of lists that timed out left 12,400 goroutines on the leader, and every list of the shard failed long afterwards.
- Two abandoned Txns of 3,840 value compares held all of a leader's slots for large reads for minutes.
- One such Txn pinned history until the shard refused everyone's puts.

**Cause.** A router freed a read's turn when its caller left, and told the replica nothing. A priced read had no bound, kept its slot throughout, and did not count the values that it compared.

**Fix.**
- The router calls an abandoned read off, and the replica drops it or stops at its next step.
- A connection sends no more while 64 abandoned reads are unanswered. That also covers gets, which are answered in order, ahead of their cancellations.
- A large read gives up its slot every 10 ms, and compared values count toward its steps. A read-only Txn ends after 4 GiB of work, so a caller who stays cannot pin history for long either.

**Rejected.** Keeping the caller's turn until the replica answers: the router could not then say `no leader` or `request timed out` in time. A deadline in each read: a caller can hang up without one.

**Tests.** `TestPagesThatWereCalledOffAreNotBuilt`, `TestAbandonedReadsAreCalledOffAndDoNotPileUp`, `TestAReadOfManyValuesPausesAndEnds`.

**Cost.** A new frame. A read-only Txn of over 4 GiB of work is refused.

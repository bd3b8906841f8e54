# Expiry from a clock in the log

**Problem.** In etcd the leader times leases and proposes each revoke. A new leader starts every TTL again, so leases
outlive frequent elections; a stalled old leader has revoked leases that were renewed; and after an election many fall
due together. Under a flood we must also delete 150,000 keys a second.

**Choice.** Each entry carries the shard's clock, and a deadline is a point on it. Every replica ends the same leases
after the same entry, so there is no revoke to propose, lose or forward. The price is that a keep-alive goes through
the log, which kube-apiserver never sends, and that time without a leader does not count.

**Pace.** An entry may expire 512 keys plus two for each of its commands, and always at least one lease. A fixed
number would fall behind under load or stall a quiet shard; this share outruns any rate of creates. When work is
left, `Behind` has the leader propose empty entries. A lease still ends in one revision, as in etcd, so one with very
many keys holds up its shard. A create that also pays for one expiry and its compaction takes about 1.5 times as long.

**A keep-alive that comes in the entry that passes the deadline fails**, though the lease is still there. Otherwise
its outcome would depend on how far the paced expiry had got.

**A deposed leader cannot end a renewed lease.** An expiry is no entry of its own, and a keep-alive is answered only once it has been applied.
So an old leader's entry either commits before the keep-alive, which then fails, or is overwritten. Reads see only applied entries, and the clock in them.
In 16 trials with real processes, a leader lost both followers less than a second before a deadline, and was paused while they returned. It never called the lease gone.
The new leader confirmed a keep-alive in 2 of them, and the key then lived its whole TTL after the old one had resumed.

**History outlasts a compaction by 3 s.** This was not in the first design. Watches pull their events, so a put
followed at once by Compact cancelled a watcher that was up to date, which etcd does not do, and a list of several
pages starved under back-to-back compactions. The grace is counted on the shard's clock and saved in snapshots, so
what a replica answers still does not depend on how far it has got with freeing memory.

**Age and size of history** come from periods of 50 ms or 1 MiB, each with its last revision. A time on every version
would cost 8 bytes a key for a precision that nobody needs.

**Epochs.** After a restore or a forced recovery the revision must pass any that the lost log issued. Adding a
constant fails: two recoveries in a row, and then a restore of an older backup, reuse revisions. An epoch now begins at
`epoch << 30` whatever state it begins from, and epochs are Unix seconds. Revisions then have 19 digits, which a tool
that reads JSON numbers as floats will round.

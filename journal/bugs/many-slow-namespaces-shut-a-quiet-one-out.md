# Many slow namespaces shut a quiet one out

**Open.** No fix was tried, and it has no test yet. 22ef8551 has it too.

**Found by** an independent tester, after [the earlier fixes](slow-events-take-every-seat.md). One hung webhook covered 1,000 namespaces, which got 50 Events a second in all.
An exempt namespace had 0 of 50 Events stored in both runs, against 50 at the apiserver alone. 200 namespaces at 20 a second did no harm.
With 40 slow namespaces and one 1.2 s stall of the event shard, it had 33 stored, against 47. That case was not run on 22ef8551, or without the stall.

**Cause.** `gate/seats.go` spends an overdue place for 10 s to learn of each slow namespace, and forgets it after a minute. So all 128 places fill, and then the seats.
By reading, the stall marks the quiet namespace as slow. `stuck` then refuses it while 32 others are overdue, so it cannot clear the mark.

**Fixes to try.** Keep some seats for namespaces that were lately served in time. Let a namespace that was slow only once try again.

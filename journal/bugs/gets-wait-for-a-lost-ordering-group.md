# Gets waited 7 s for a lost ordering group

**Found by** an independent tester.

**How it showed.** A bulk shard's ordering group died. Each get that began in the next 3 s failed after 7 s, where a list failed after 1 s, as promised. Puts waited 3 s and were told `too many requests`, or 7 s if they were in flight.

**Cause.** A get or put goes to its stripe, which still has a leader, so the stripe's client kept trying. The ordering group's absence was looked at only before a call began, and against a fixed 3 s in place of that group's own grace.

**Fix.** A stripe's client knows its ordering group's. Once that has had no leader for its grace, waiting writes and linearizable reads end as if the stripe had none, and new ones fail at once. The fixed 3 s is gone.

**Test.** `TestCallsToAStripeWaitNoLongerThanItsOrderingGroupIsAwaited` failed without the fix.

**Cost.** A bulk shard whose router reaches no majority of the ordering group fails calls after 1 s, where it was 3. Another class waits 6 s for an election, where it was 3. Both are what the manual says.

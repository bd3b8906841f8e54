# A lease that had ended "already existed"

**Found by** an independent test of leases.

**How it showed.** TimeToLive said -1, and a grant of the same ID said `lease already exists`: 20 of 20 times, with no fault.

**Cause.** The lender refuses an ID until its copies are forgotten, with the code of a live lease. That refusal is needed, and old logs must replay with it.

**Fix.** On that answer the router ends the old copies, as a Revoke does, and grants once more. If a holder is down it answers `no leader`.
The same step draws again when the router's own random ID was taken, which happened to about one grant in 280 million. That branch has no test.

**Cost.** A grant of an ID that really lives takes one or two reads and a second write before it fails.

Granting while a holder is down would be wrong: a put there could later join the old copy, and go with it.

**Tests.** `TestALeaseWithCopiesHasEndedInEveryAnswerOrInNone`.

# A Campaign that was refused stood, and won

**Found by** an independent test of access rules.

**How it showed.** A client that may not watch campaigned behind a leader and was told `permission denied`. Its key stayed, and led once that leader had gone.

**Cause.** The recipe cleaned up only after a cancel. It also lost the refusal's code.

**Fix.** A Lock or Campaign withdraws its key after any error. If it cannot, it answers `request timed out`, which promises nothing, and never a refusal.
Refusals keep their codes. Errors in the request stay `Unknown`: our first draft gave them their own, and the comparison with etcd caught it.

**Cost.** None.

**Test.** `TestRefusedCallsOfTheLockServicesSaySoAndLeaveNothing/a_campaign_that_may_not_wait`.

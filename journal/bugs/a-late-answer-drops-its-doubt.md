# A late answer closes a write's account, whatever it says

**Found by** a review. We did not show it on a running cluster.

**Cause.** A striped write whose outcome is unknown must be ruled out before reads go on. If that answer came after the write had timed out, it was only forgotten.

**Fix.** It is ruled out in both cases. The cost was not measured.

**Test.** `TestALateAnswerThatLeavesDoubtAbandonsItsAttempt`.

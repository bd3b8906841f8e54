# `recover` restarted a stripe without hearing its ordering group

**Found by** reading the fix of [a recovery that undid a range delete](stripe-recovery-undoes-a-range-delete.md).

**How it showed.** With stand-ins for the replicas, `recover` chose a survivor that had missed a forgotten range delete. The ordering group's leader had failed one request, or only a stale follower was up.

**Cause.** Each replica of that group was asked once, for a second. No answer counted as "nothing is forgotten".

**Fix.** The command needs the leader's answer, and asks for up to 10 s. If the ordering group is being recovered too, it needs those of a majority, and of every replica that runs.
It asks before it compares the stripe's logs, so that the wait cannot outdate its choice.

**Cost.** While the ordering group has no leader, a recovery of one stripe alone takes `--from`. `TestOrderingGroupIsLostJustAfterAStripesRecovery` does that in its set-up, and now names the same survivor.

**Test.** `TestRecoverDoesNotTakeAnOrderingGroupsSilenceForConsent`, in which three cases failed before.

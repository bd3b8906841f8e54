# A rolling restart failed Lock and Unlock calls

**Found by** an independent test of upgrades.

**How it showed.** In three rolling restarts, 13 to 40 calls failed with `server stopped`, though none waited for another client. A failed Unlock leaves its lock held.

**Cause.** A stopping router told its own pipe to go away at once, so a call that it had accepted could take no further step.

**Fix.** Pipes get no notice, and close after the last client's call has returned. Only watches end early, and with them Observe and the calls that wait for another holder.

**Cost.** None.

**Test.** `TestARouterThatStopsFinishesLockCallsThatNeedNotWait`.

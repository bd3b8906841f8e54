# A machine that missed `finalize` stalls healing and `restart` while it leads the catalog (open)

**Found by** an independent tester of [the fix for such machines](a-machine-that-missed-finalize.md), who stalled each leader until the old supervisor won.

**How it shows.** With the new program installed everywhere, `restart` refuses because that machine's replica is down. Nothing heals in twice `heal_after`, and `status` does not say why.
Installing the program on that machine alone works.

**Cause,** by reading. The fix is in the controller, and the catalog's leader runs its own build's.

**To try.** Voters give no vote to a supervisor that is too old, while they have a majority without it. No fix was tried, and no test marks the bug.

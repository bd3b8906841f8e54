# The simulation of leases in parts failed now and then

**Fixed.** The fault was the test's.

**Found by** CI.

**How it showed.** `TestPartsKeepThePromisesOfALease` failed under `-race`, in our first try at seed 43.

**Cause.** A Revoke whose last step times out still succeeds. A timer had then woken its goroutine, and nothing ordered its note of the success after the checker's last read.
The seed did not decide the run either: waiting calls were sorted by their bodies, which hold an intent's random name.

**Fix.** That note is taken under the world's lock. Calls are sorted by their lease alone. Two earlier fixes had each locked only the variable in their own report.

**Cost.** None. The seeds, faults and checks are the same.

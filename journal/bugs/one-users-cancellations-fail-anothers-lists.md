# One user's cancellations fail another's lists

**Found by** an independent tester. One user gave up 300 lists after 50 ms each, again and again, and another got 504 for 6 of 24.

**Cause.** Users share connections to an apiserver, which ends one that has too many reset requests in its queue. Only the requests that travel without net/http had a budget of resets.

**Fix.** The other shared connections now have that budget too. Past it, a request is canceled when its answer begins. A new case of `TestOneCallersResetsFailNobodyElse` shows it.

**Cost.** Past the budget, an apiserver finishes requests that nobody waits for.

# A dozing stripe answered from nearly a second ago

**Found by** an independent tester.

**How it showed.** A serializable get showed keys whose Revoke had succeeded up to 843 ms before, where 0.5 s is promised. The stripes had been idle, and the ordering group took 130 ms to answer.

**Cause.** A dozing stripe hears from the ordering group once a second. A read woke it and waited for news, but only for 100 ms, which was borrowed from another wait.

**Fix.** It waits until it has news, or for the 600 ms after which a stripe doubts that it reaches the ordering group. The promise has always excepted a replica that is cut off.

**Test.** `TestAStripeThatHasDozedAnswersOnceItHasNewsOrIsCutOff` failed without the fix.

**Cost.** If the ordering group dies while a stripe dozes, the first serializable reads, and other reads on their connection, wait up to 600 ms.

# A crowd at some locks got everyone's Lock and Unlock refused

**Found by** an independent tester of heavy loads.

**How it showed.** While 33,000 callers waited for 300 locks, a quiet client's calls about its own lock were refused, up to 450 of 450.

**Cause.** The steps of all lock calls share one pipe. A full port took that for one greedy connection.

**Fix.** A port refuses no step for want of memory. Each call has been charged for its steps on its client's own connection, and is refused there.

**Test.** `TestAFullPortRefusesNoStepOfAModestClient`.

**Cost.** Not measured against 22ef8551. No limit changed.

**A second cause.** The quiet client was then no longer refused, but 3 of its 3 Lock calls passed their deadline of 5 s. All 33,000 calls took their first steps at once, through that one pipe.
Now only 8 calls of a connection take their places in one shard's lines at a time, each for at most 2 s. The rest wait, and have written nothing.
In one run on three cores, 18 of 18 calls then succeeded, the slowest in 1.7 s. Another client had 92 of 2,041 plain calls refused, and none before.
`TestACrowdWaitsOnlyBehindItself` covers the rule alone, since the outage depends on the speed of the cores. One connection's rate of Lock calls may be lower. We did not measure it.

A tester then found that 60 calls at a line that could not be read kept the turns from their connection's other locks. A turn now ends with the first read, even if that fails: `TestACallThatMustRepeatAStepKeepsNoTurn`.

# A crowd at some locks got everyone's Lock and Unlock refused

**Found by** an independent tester of heavy loads.

**How it showed.** While 33,000 callers waited for 300 locks, a quiet client's calls about its own lock were refused, up to 450 of 450.

**Cause.** The steps of all lock calls share one pipe. A full port took that for one greedy connection.

**Fix.** A port refuses no step for want of memory. Each call has been charged for its steps on its client's own connection, and is refused there.

**Test.** `TestAFullPortRefusesNoStepOfAModestClient`.

**Cost.** Not measured against 22ef8551. No limit changed.

**Rerun.** **The case still fails, in another way.** In two runs on a busy machine the quiet client was never refused, and all 300 locks were won. But 3 of its 3 Lock calls passed their deadline of 5 s, and then 2 of 75. The cause is not known, and no test shows it. A guess is that its steps queue behind the crowd's, in the pipe or among the shard's lists.

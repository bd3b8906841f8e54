# A crowd at some locks got everyone's Lock and Unlock refused

**Found by** an independent tester of heavy loads.

**How it showed.** While 33,000 callers waited for 300 locks, a quiet client's calls about its own lock were refused, up to 450 of 450.

**Cause.** The steps of all lock calls share one pipe. A full port took that for one greedy connection.

**Fix.** A port refuses no step for want of memory. Each call has been charged for its steps on its client's own connection, and is refused there.

**Test.** `TestAFullPortRefusesNoStepOfAModestClient`.

**Cost.** Not measured against 22ef8551. No limit changed.

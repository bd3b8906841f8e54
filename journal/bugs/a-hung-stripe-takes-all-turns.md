# A hung stripe's gets took all the turns

It came with [turns for gets](gets-are-never-shed.md).

**Found by** an independent test of that fix.

**How it showed.** One of two stripes was paused under 4,000 gets a second. 808 gets of the other stripe's keys were refused. With the fix none were, in two runs.

**Cause.** A router had one pool of turns for a shard. The hung stripe's gets held theirs for about 4 s, and the others gave up after 3 s.

**Fix.** Each stripe has an equal share of the turns, of at least an eighth. Reads with no key have a pool of their own.

**Test.** `TestAHungStripesGetsLeaveOthersTheirTurns` in `internal/router`.

**Cost.** One busy key has fewer turns, and a shard of over eight stripes has more in all. A count, or a range with a limit of 1, asks every stripe in a turn of its first key's, so a flood of those can still take a sound stripe's turns.

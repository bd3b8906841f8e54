# A put was told that a live lease was not found

**Found by** an independent recorded check of the core, from an earlier test's lead.

**How it showed.** One put named a chosen ID before its grant, and the lender's answer was delayed for 0.15 s. A second put, sent after the grant, got `lease not found`: 10 of 10.

**Cause.** Puts that meet a new lease share one adoption. The second joined one that had begun before the grant.

**Fix.** If a shared adoption finds no lease, each of its puts tries once more. That one begins after they all arrived.

**Cost.** A second question to the lender when several puts name a missing lease at once.

**Test.** `TestAPutFindsALeaseThatAnEarlierPutDidNot`. A first test raced puts against grants with no delay, and passed without the fix, so it was dropped.

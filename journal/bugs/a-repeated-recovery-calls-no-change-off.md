# An interrupted recovery never called a change of stripes off

**Found by** an independent tester.

**How it showed.** `recover` got Ctrl-C just after it had forced a log from before a switch of stripes. Its repeat said "nothing to recover". A machine that had switched returned, and 10 of 10 later writes were lost.

**Cause.** The change was called off last, and only by the run that had forced the log.

**Fix.** The command records the calling off in the catalog before it forces anything, so the controller carries it out whatever becomes of the command.
The shard's log still decides between that and the switch, so a recovery that never happens loses nothing. Without a catalog the command refuses, and names `recover --catalog`.

Rejected: dropping the new stripes from the file at once. If the command then died, and the real majority returned, the file would lack the stripes with the keys.

**Left.** A replica that has switched can still be heard between the log's first leader and the controller's next step, if its machine returns just then. That was from reading, and is closed below.

**Test.** `TestAMachineThatReturnsDoesNotUndoARecovery`, which kills the command.

**Cost.** A recovery during a change of stripes waits up to 10 s for silent replicas of the new ones.

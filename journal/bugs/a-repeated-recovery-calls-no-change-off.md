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

## A machine that returns just then

**Reproduced** by pausing the supervisors once the log was forced, writing a key, and starting the machine that had switched. Its replicas of the new stripes were elected with the survivor's.
Their first report made the recovered log take up their edition, which lacks that key, and the shard did not become ready again.

**Cause.** The state takes any report of a later edition as proof of a lost switch. The calling off was only in the catalog, and nothing between the two looked at it.

| Option | Result |
|---|---|
| Force no log until the catalog has dropped the new stripes | Rejected above. Nor would it stop stripes that run on by an old file |
| The leader admits such a report only if its own file wants that edition | Built, and failed in the test's second run. I had guessed that a machine gets the new file before it can lead. Its replica had copied the log and been handed the lead within 3 s, with the supervisors still paused |
| The recovered leader puts the calling off in the log before it begins its epoch, and no leader admits a report of an edition that the log has called off | Chosen. It uses the controller's own command, so it needs no cluster version, and it holds after the new stripes are dropped |

The command now waits until the replicas that answer have the file with the calling off, before it forces one.
By reading, a repeated `recover` had the same hole: it saw a new stripe that had opened, and followed that. Once a change is called off, it now does so only if a log of the shard has the switch.

**Cost.** If an operator's calling off came just too late, and the shard's majority is lost in those seconds, a survivor from before the switch goes on with the old stripes. The command says that the new ones' writes would be lost.

**Test.** `TestAMachineThatReturnsAmidARecoveryDoesNotUndoIt`, which now hands the lead to the machine that returns.

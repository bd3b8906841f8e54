# Replicas answered a router that had missed a change of layout

**Fixed.**

**Found by** an independent tester, in three forms, and by a test that failed now and then.

**How it showed.**

| The router | What it did |
|---|---|
| Lost its supervisor early in a split | Answered 96 to 138 requests for progress without the events of acknowledged puts, between the cutover and the purge. The watch then hung |
| Was paused while a shard got its first stripes | Said that a lease with five keys had none, and so let a Revoke delete keys that a rule denied |
| Was paused through a split | Turned every client away for good |
| Was started by hand on a wiped machine | Was never replaced, in about 1 of 12 runs of `TestAWipedMachineThatCannotLearnServesNothingWrong` |

**Cause.** There were two. A replica compared a router's keys only with the state's ownership. That narrows at a split's purge, long after the cutover, and a change of stripes leaves it alone.
And only a restart gave a router a layout. A command restarts those that answer. A supervisor restarted the rest only if it took the new file when no operation ran, and had seen no revision of the last one.
The test's wiped machine can take the split's file from a copy in which the split's operation is still running, since the test pauses the other supervisors as soon as the command returns. No later revision changes the file.
That order was inferred from the code, and then forced, which gave the same symptom.

**Fix.** A router states its layout when it connects: the newest stripes that it knows, and the keys that it expects to leave. `honours`, in replica/ownership.go, judges that by the state after each read, before each write and at each beacon.
A router that is turned away asks other machines for the catalog, and begins again from the latest file, within its process. That needs no supervisor, and writes nothing.

| Option | Why not |
|---|---|
| Refuse single calls, such as a lease's keys or a hash | Each new call would have to be thought of |
| Have supervisors restart every router that is due whenever no operation runs | After a failed or killed command all would restart at once, perhaps into the settings that failed. It also needs a supervisor |
| Let the router exit | Without a supervisor nothing starts it |

**Tests.** `TestOnlyARouterThatKnowsOfASplitIsServedBehindItsFence`, `TestARouterThatSleptThroughTheFirstStripesCatchesUpAlone` and `TestARouterThatMissedASplitCatchesUpThoughItsMachineReturnsDuringACommand`.
The test that failed now and then passed 15 of 15 runs afterwards. A build with the race detector showed that the first version set a global again as the router began anew.

**Cost.** A connection's first frame has one more field at its end, which 22ef8551 passes over. A router of that release is judged as before. A router that has missed a split loses the whole old shard from the fence on, until it has begun again. Speed was not measured.

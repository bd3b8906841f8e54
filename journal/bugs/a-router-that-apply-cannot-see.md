# `apply` succeeded while a router that it could not see kept the old rules

**Found by** the reasoning behind [an earlier fix](missed-denial-not-learnt.md), which left two such routers.

| Router | Cause | Fix |
|---|---|---|
| Behind a firewall that rejects connections | `apply` took a refused connection to show that nothing runs | A refusal counts as silence, unless the router's supervisor has the file |
| Replaced while paused or cut off, and then back | The file no longer has it, so `apply` does not ask it. It served until its supervisor heard that it was dropped | A router gives its ID, machine and generation when it dials. A replica whose file is later, and lacks it there, refuses it, and hangs up after 4 s on one that is connected |

A paused router has lost its connections by the time that it is replaced. The name goes in a field of the Hello that only replicas used.

| Option | Verdict |
|---|---|
| Ask the replicas whether the hidden router is connected, so that a stopped machine fails no `apply` | Misses a router that is cut off both ways, and comes back |
| Replicas refuse every router with older rules | Each `apply` would cut off the leases' routers until their own machine had the file |
| A router stops serving when it finds that it was paused | Misses a cut, and one that is short of CPU would refuse leases |
| Replicas hang up at once | Would fail the calls that a router is finishing as it is drained |

**Tests.** `TestARouterThatWasReplacedWhilePausedServesNobody` and `TestARouterThatWasDroppedWithoutItsSupervisorIsCutOff`. For the firewall, five tests apply a denial while a router's machine refuses connections, which is all that the command can see of one. They used to require that it succeed, and now that it make the change and fail.

**Cost.** Calls to a dropped router that still runs fail or time out. In a cluster with denials, every `apply` now also fails, with the change made, while a machine with routers has its service stopped. That lasts until the machine is back, drained or replaced.

**A failed attempt to lower that cost** (8ac95db, undone). Machines kept the generation that last took a right away, and the last at which a command saw every router deny.
An `apply` that denied nothing new made the check only while the first was the later. An independent test of that change got `apply` to exit 0 while a hung machine's router still granted the right, in three ways, each in 4 runs of 4:

| How | Why the notes missed it |
|---|---|
| The denial had been lifted by saving the machines' own files | The cluster's rules had not changed |
| The first `apply` failed, and the stores were restored before the second | A restore began without the notes |
| One `apply` dropped the router and added the denial, and a second put the router back | The first had seen every router of its file deny |

The router granted for about 0.5 s after it resumed, and for all 12 s that were watched if its supervisor was dead.
The wrong guess was that the machines which answer can tell what a silent one allows. It may have lifted a denial in its own file, which no other knows.
`TestAnApplyOfAnyDenialNeedsEveryRouter` has the three cases, and the ways on when the machine is dead. `TestAMissedApplyRestoresALiftedDenial` requires the failure again.
These tests also check that `apply` fails for no other reason. A second reader found that the first had lost a repeat of the failed `apply`, and a dead machine that has a replica too.
`TestAnApplyOfADenialFailsUntilADeadReplicasMachineIsGivenUp` has both again.

**The seconds before the hang-up.** If a machine was drained or replaced with `--force` while its supervisor alone was dead, its routers kept their rules for up to 5 s, and an `apply` of a denial could succeed meanwhile.
Now each replica reports the dropped routers that are still connected, and that `apply` waits until there are none. It costs one more request to each process, and up to 5 s just after such a change.
A fixed wait in the command that drops the router would be lost if that was interrupted, and one in every `apply` would mostly be for nothing.
`TestARouterThatWasDroppedWithoutItsSupervisorIsCutOff` now requires that nothing is served once `apply` has ended.

**A replica that never hangs up.** An independent test of that fix killed only a supervisor, so that its replica lived on. A replica learns the file from its own supervisor, so this one went on serving the dropped router, for all 12 s that were watched after `apply` had succeeded.
The wrong guess was that the replicas which `apply` can ask are all that a router can reach. The one that serves it may be on the dropped machine, whose address no file has any more.
But a router that runs dials every replica several times a second. So a replica now reports a dropped router for 2 s after it last turned it away, and `apply` fails until that router is stopped.
The cost is that it also fails for a dropped router that no replica serves. `TestAnApplyOfADenialFailsWhileADroppedRouterHasAReplica` shows the bug, and `TestARouterThatWasDroppedWithoutItsSupervisorIsCutOff` the way on.
We did not have a refused router end itself: a replica that a restore has left behind refuses sound routers too.

**Still open.** A dropped router that is paused or cut off during the `apply` looks like a stopped one, and can later read from a replica that lacks the file. The first of those tests marks this.

With TLS, that missed [the router of a machine whose certificate is shut out](a-shut-out-router-goes-unseen.md).

**Closed.** With a lineage in the refusal, [a refused router does end itself](../commands-on-the-catalog.md#a-router-that-has-been-dropped).

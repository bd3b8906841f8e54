# Commands are clients of the catalog

**Problem.** A command was the cluster's controller for as long as its terminal lived. It took a lock at every supervisor, chose the true file by a vote,
reserved a generation, and pushed the whole file to every machine at each step of each move. Readers had their own guesses at whether the operator's file was stale.
Supervisors now agree on a catalog. This file has what became of the commands, and of their tests.

| Question | Options | Choice |
|---|---|---|
| Do commands still rewrite the operator's file? | No, as first designed; or yes | Yes. Otherwise `drain m` and then `apply` of the same file undoes the drain, and a restore with that file misplaces replicas |
| When is it saved? | Before the commit, as it was; or after | After. Saved first, the loser of a race has the winner's generation, and undoes it later. A command that is killed in between leaves an old file, which is let through only if it asks for what the catalog has |
| What does a reader do with a stale file? | Refuse it; or use it only as a list of addresses | The second. Three kinds of check went, and with them the advice to copy a machine's file in the middle of an outage |
| Who runs `split`? | The controller; or the command, under a Hold | The command. It copies a shard's keys, and a supervisor that does so shares its heap with the watch on frozen lease routers. So `split`, `recover` and a restore do not outlive their terminal, against the first design |
| `restart --together` | Delete it, and stop every machine; or keep it | Kept. The last manual has it, and it pauses the leases least. It costs one function that reads an old supervisor's answer |
| Caps | Sent to each router; or in the catalog | The catalog. A router that moves, or was down, has them with no code of its own. The price: a cap needs a quorum, and ends by each router's clock |
| An operation that is stuck | It ends itself; or `cancel` | `cancel`. A restart that waits for a dead machine would otherwise keep an import out for ever |

## A router that has been dropped

It could read from a replica whose supervisor was dead too, and which therefore never learnt the file.

| Option | Verdict |
|---|---|
| Commit the list of routers to each shard's log | The replica in question has been removed, and gets no more log |
| Beacons carry the revision, and a router that is behind fetches it or is refused | One dead supervisor would cut a lease router off at the next `apply`. Its neighbour's beacons would be as old as itself |
| A router serves only on a lease from the catalog | Requests would depend on the catalog's quorum |
| **One replica's refusal ends the router** | Rejected before, since a replica that a restore left behind refuses sound routers. The refusal now names the catalog's lineage |

A paused router would still win a race with its own redial. So after a pause of 3 s it opens no connection for reads for 1 s. No request's path has a new check.
What is left is inherent: a machine that is cut off from all others serves its own old copy.

## Wrong guesses

- That a cluster whose replicas all vote is ready. A wiped machine had its replicas back half a second before its seat in the catalog, and the next stop cost the quorum. Status now lists such voters.
- That the leader is one of the voters. A drained machine leads on after it has given its seat away, and commands said that there was no quorum.
- That the same two lost disks would need one recovery. They needed two, so `recover --shard` now recovers such a catalog too, if every voter answers.
- That a split changes no rules. Its commit ended the denials that machines had kept from before the upgrade, so it now makes them the cluster's.
- That a Hold ends with its command. A new leader keeps one for 15 s, so the next command was refused if the leader had stopped within a second of a kill, or died as a command ended.
  A leader that stops now ends such a Hold first, and a command waits out an election to end its own. Both showed only with eight tests at a time on three cores.
- That a machine which says that it leads has a quorum. It says so for 2.5 s more, and `recover --catalog` found nothing to recover. It now asks again after that time.

## Commands beside dead machines

With two of twelve machines frozen, a backup of 30 KiB took 27 s. Every search for a leader waited for all replicas, in two copies of that search.
There is now one, which stops when most replicas are in the leader's term: 15 s, in one run. A backup also tries last the replicas whose machines the catalog finds silent, each of which had cost 3 s. That leaves 6.4 s, but the catalog needs about 5 s to notice.

## Tests that changed

All are in `conformance/operate` unless they name a package. Those of restores, new disks and new addresses are listed with the catalog's own design.

| Test | Change, and why |
|---|---|
| `LearnersAreNotTakenForVoters`, `AGrowthAndADeadMachine`, `AMachineThatDiesDuringAMoveIsReplaced`, `AShardOfThreeSurvivesADeathInEachStepOfAMove`, `AMoveToAMachineThatDiesIsCalledOff`, `AShardIsRecoveredFromALearner`, `AMachineThatDiesAsASplitBeginsIsReplaced`, `ASplitShardThatIsRecoveredFromItsCopyOpens` | They reached the middle of a change by pushing files. They now halt the controller with a Hold. The checks are the same |
| `AShardOfThreeThatLosesTwoDisksInAMoveIsRecovered` | Likewise. It also runs `recover --catalog`, since one of the new disks is at a new address |
| `AReplicasFilesStayUntilItsShardHasRemovedIt` | No wrong file can be pushed. The test sets the files aside itself |
| `AnInterruptedChangeGoesOn` | It kills the command at each change of a machine's file, since steps no longer raise the generation |
| `OneCommandAtATime` | A paused command loses its Hold 15 s after a change of leader, and no longer keeps others out for ever. It must still fail when it wakes. The refusal without a quorum has new words |
| `Machines`, `ARemovedNameStaysOutThroughARestoreUntilAMemberTakesIt` | A new name needs `apply` |
| `ARemovedMachineIsShutOut`, `RestartStopsNothingOfAPartitionedCluster`, `AnUpgradedMachineThatMissesAnApplyTakesItsRules` | They read or played `/cluster`. The last no longer waits for a comparison of rules that has gone |
| `SplitAcrossMachines`, `ABackupDoesNotBelieveAWrongFile` | A stale file was refused. The backup must now be right. The same refusals of `export` and `reopen` went with it, and `migrate.AnExportWithAFileFromBeforeASplitHasEveryKey` takes their place |
| `RepairsRefuseAFileThatMisplacesAReplica`, now `RepairsGoByTheCatalog…` | The cap must reach a router, and the recovery a replica, that the file lacks |
| `StatusAndBackupTakeTheFileOfAnUnfinishedMove` | Status must show three voters, and no longer remarks on the file |
| `AMachinesOwnDenialHoldsUntilItIsLifted`, now `ADenialComesAndGoesOnlyByApply` | A machine's own rules have gone. It must log that it ignores them |
| `AMissedApplyRestoresALiftedDenial`, now `AMachinesOwnFileLiftsNoDenial`; `AnEditBringsBackNoException` | The edit must have no effect, also after a restart |
| `AnUpgradeNeedsNoEditThatBringsADenialBack` | A restart refused an edited file with a blank field, and now ignores that file's rules. The two commands that would use them, `apply` and `--init`, must refuse it |
| `AnApplyOfAnyDenialNeedsEveryRouter` | Its case "lifted in saved files" cannot arise, and is deleted. The test above shows that |
| `ASplitLiftsNoDenial`, `ARestoreLiftsNoDenial`, `AMoveWithNothingToDoLiftsNoDenial` | The denial that the caller's file lacks comes from an `apply` |
| `ASplitKeepsADenialThatMostMachinesSavedBeforeAnUpgrade` | It also requires a move to be refused. It stands for `change.ASplitTakesNoMachinesDenialAway`, whose function is deleted |
| `change.ADenialIsLiftedOnlyOnPurpose`, `change.AMachinesKilledReplicasShareOneWait`, `quota.Caps` | New set-up, same checks |
| `ARouterThatWasDroppedWithoutItsSupervisorIsCutOff`; `AnApplyOfADenialFailsWhileAReplacedMachinesRouterRuns`, now `AReplacedMachinesRouterEnds…` | `apply` failed until the operator stopped the router. It must now succeed, with nothing served and the router ended |
| `AnApplyOfADenialFailsWhileADroppedRouterHasAReplica`, now `ADroppedRouterReadsNothing…` | The expected failure is a requirement. The pause begins before the replacement, since the router would otherwise have ended |

`catalog_linux_test.go` is new: no quorum, a leader that dies in each kind of operation, a terminal that dies, two racing changes, machines that take over the seats, a recovery, and an upgrade from 5fccd61 with a dead machine.
Its restart at first had to outlive any leader. But a restart stops on purpose when the machine that it has just touched falls silent, so in that case the test requires that, and a second run that succeeds.

## What the last release's users keep

Every command and flag in 5fccd61's help is still there, but for `import --empty`. All 12 YAML samples of its manual give the same output under `plan --check`.

Of 63 scripts that once showed a bug in changes, backups, guards or upgrades, 53 pass. The other ten no longer apply:

| Scripts | Why |
|---|---|
| Five that save a denial in a machine's own file | Only `apply` changes rules now. Four stop at their set-up, and one reports that the denial is not taken |
| Four that halt a move by stopping its command | The move goes on. The tests above halt the controller instead |
| One that puts the old program back | The old replicas refuse the logs and name the format in their own output, but the script looks for that in the old `status` |

A second run, after connections began to name their lineage, had the same ten. One more showed in one run of four: a split is killed, and its machine hangs.
It fits a hang of the catalog's leader, whose successor keeps the Hold for 15 s, where the script waits 2. The refusal now says how long it lasts.
We also tried to let the next command wait that out. It then takes the place of one that is only paused, which `OneCommandAtATime` forbids.

## Commands that die

A split that died in its cutover left its keys out of reach. The catalog's leader now takes both shards over once the Hold has lapsed. It lifts the fence if the new shard is still closed, and otherwise tells the routers.
To copy in the supervisor as well would put a bulk job beside the catalog's leader, and only save the operator a repeat. So the rest of a split, `recover` and a restore still need their command.

We also considered letting a restore write `compact_rev_key`, for an apiserver that is left running. It would add a key that the backup lacks, for every user. Only a backup from before the first compaction needs it, and etcd has the same limit.

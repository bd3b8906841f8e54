# Tests that changed after 5fccd61

Each test that was changed or deleted between 5fccd61 and 2525a05b was read against its old text, by someone who wrote none of the changes.
The question was whether its limits, timing, workload, seed and assertions are as strict. Deleted files were judged by their tests' names and successors.
The drill's own generator was not compared. Renamed fields, new flags and added cases are left out here.

## Weaker, and mended

| Test | What it had lost | Now |
|---|---|---|
| The striped simulation | It checked an acknowledged put once a replica showed that revision, and nothing required that one ever would. So a loss of the very last puts could pass | Its end waits for the newest acknowledged revision |
| `ARevokeDeletesNoDeniedKey` | Its race between a put and a restricted client's Revoke, which the first lease parts had reopened | The product closes that race again, and the test has it back |

## Weaker, because the product promises less

| Test | What is no longer required |
|---|---|
| The tests of a canceled Revoke, and `EventShardDown` | That a Revoke is all or nothing. They require that a key which a read has found stays, and that a missing key means an ended lease |
| `ADeniedClientKeepsNoKeyAlive` | Its marker for a granter who keeps a denied key alive is gone, though that still happens. The manual now calls it the granter's right |
| `ALeaseThatARecoveryBringsBack…`, `ARestoreKeepsAKeyThatMovedToAnotherLease` | That an ended lease which comes back can be used. Its keys' TTL is checked more tightly |
| `PartsThatTheirHomeHasLost…`, `ARecoveryOfTheHome…` | That a lost lease's keys go before their TTL, which fell from 3,600 s to 10 s in both |
| `MachinesAreUpgraded`, and the tests of `restart --together` | A live upgrade from before 5fccd61. Those releases are tested with a stop of every machine, and no load |
| `MachinesLeftBehindByARestore…` | That a rebooted lone replica serves without `vouch` |
| `ACriticalLogIsProtectedOnADiskThatLimitsOperations` | Its marker for an undeclared limit became a control. With a declared one, the p99 allowed fell from 100 ms to 10 ms |

## Narrower, and accepted

| Test | Change | Why |
|---|---|---|
| `AnExportKeepsTheOrderOfRevisions` | Only one of five namespaces has leases, which also shifts its draws | Leased keys now need `--will-restart`, which gives up the versions that the test checks |
| The tests of lone calls, `ARouterThatIsCutFromOneStripe…`, `AWipedMachineThatCannotLearn…`, `ALateCleanUpFreesNoLock` | The bad router cannot hear of a better one, or is not restarted | Otherwise its clients would leave, and nothing would be tested |
| `AnUpgradeTakesNoRecoveryForARestore` | It waits for the shards to commit | The command that it replaced waited too |
| `ALeaderThatDiffersIsRebuiltBeforeAFollower` | It sets up again, and fails after three tries | It does so only if the odd replica's log shows that it did not lead the comparison. A wrong order still fails at once |
| The moves from etcd | Writers accept `Unavailable` from etcd | etcd is now stopped. The last comparison still finds a write that it took |
| The simulation's `sabotage.sh` | A new case, the wait for the next voters, gave way to another | The simulation misses it. `TallyWaitsForTheMembersThatAMoveMayNeed` tests that rule |

## As strict, or stricter

| Tests | Note |
|---|---|
| `ClientsThatDoNotReadAreNotRead` | The same 7 MiB now bounds the replies held, which is the promise. A third part bounds refusals. It undercounts if it is starved for the 300 ms in which it drains |
| `ALoneReplicaDoesNotServeBesideItsGrownShard`, `AClientThatStaysOnEtcd…`, `AGrantThatAProxyHolds…`, the restores' TTLs, a split's revoked ID, a log on a full disk | Markers became assertions |
| The differing replicas, and the two tables of `check` | Every old row has a successor. A dispute now stops the shard, and the window before a comparison keeps a marker |
| `AnOutvotedReplicaServesNothingWhileItCannotBeRebuilt` | It ignored the result of `move-leader`, and now requires the refusal. Its reads are the same. The odd replica is still made leader before the verdict, but is no longer handed the lead after it |
| The moves of members, `ChooseMoves`, `Tally…` | They build the same half-done changes from the new steps. A death in each step is new |
| The tests of guessed overrides, waiters' names and watchers left on etcd | Deleted with the guesses. Tests of the refusals replace them |
| `ADictionaryKeepsNothingThatAFewValuesSay` | It was a marker. The tests of sweeps require that the text leaves the state and the files |
| The tests of seals, audits, sweeps and `POST /kill` | Deleted with that code. Old logs are replayed against 5fccd61's outcomes |
| `Promise`, the drill's scenarios, the gateway's gate and `Faults` | The first was split into helpers, and the second ask for their old load. The gate's allowance follows the product's |

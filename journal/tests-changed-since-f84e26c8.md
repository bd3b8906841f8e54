# Did a test become weaker after f84e26c8?

A model that wrote none of the product's changes read the difference of every test file that was changed or deleted by 3bee7033: 115 files, which lost 2,571 lines. It also read those of the harness, the simulation and CI.
The verdicts are by reading, unless a row says otherwise. The nine tests of [the limits](nine-limits-checked.md) are that reader's own, so they have had no second one.

No existing test gained a skip, a replay or a longer limit. Two new ones skip themselves on a machine that lacks HAProxy, or cannot lose packets.

## Strictness that was lost

| Test | Change | Verdict |
|---|---|---|
| Five in `etcdapi` on a stripe that is away, such as `TestAStripesLastReplicaDeletesKeysAtTheRevokesRevision` | They repeat a put or a Revoke that gets `too many requests` or `no leader` | **A little weaker.** No rule asks for that: it followed five failures on an overloaded machine. A refusal while a stripe is away would now pass if it ended in time. `TestAStripeThatIsDownStopsOnlyItsKeys` still wants its first put and its Revoke to succeed at once. Two of the tests lost three tries at what they judge, which is stricter |
| The imports in `moveThereAndBack` and `TestMovesSurviveInterruptsAndKills` | Their keys are now all objects under `/registry/` | **Weaker for imports.** The new rule is only the export's. Other keys are still imported by the tests of locks and leases, but no longer while they are being written |
| `forgotten_test.go` and `forgottenparts_test.go`, on a holder's memory of 4,096 expired parts | Deleted | **Justified for routers,** which no longer ask. The state still keeps that memory in version 10, for old logs. `expiredparts_test.go` and two tests of rejoining cover it, but none overflows it in a log that f84e26c8 wrote |
| `TestAnEarlierReleaseTakesALogBackOnlyUntilItHasANewEntry` | 22ef8551 stands in place of 5fccd61 | One release is swapped for another, though both could run |

### All four have been mended

| Loss | Now |
|---|---|
| The repeats | Gone, and so is one in the fixture of the snapshot's tests. The five tests then ran 20 times each on three cores, and 99 runs passed. One got `no leader` for its Revoke, at a load average of 230 from other work on the machine. In its logs the ordering group and both healthy stripes lose their leaders within four seconds, as "silent" or with a "slower disk". So it was a stall of the whole machine, and the stripe that was away had no part in it |
| Imports | The writers on etcd also put and delete keys outside `/registry/`, which are deleted before the export |
| The memory of expired parts | `TestALogOfVersion10ForgetsThePartsThatItForgotThen` overflows it. Its expected values, with a hash of the snapshot, come from running it on f84e26c8 |
| Going back | Both releases run |

## A rule has changed

| Rule | Tests | Verdict |
|---|---|---|
| No lease is renewed across a recovery | Those that expected a renewal in `leaseparts`, `operate` and `faults` expect the refusal | As strict. Each still checks that the lease lives and keeps its keys. The check of a restore under load now also fails on a renewal |
| The same | `redated_test.go` had two markers | They pin the later revision, and require the waiter's lease to be unrenewable. That Lock refuses such a lease is tested on real processes |
| A lease ends at one revision | `TestAStripeThatIsDownStopsOnlyItsKeys` and `TestARevokeStopsNoWatchIf...` expect a watch to wait. The tests of the probes are deleted | Justified. They also require both deletes in one revision, and that the watch goes on before the Revoke. `TestANewRouterFollowsAStripesLastReplica` no longer kills a second stripe whole, which would now stop its watch |
| Version 9 is not spoken | The markers "before finalize" are assertions or gone, and so are the 11 tests of `--together` | Justified. Every release is now upgraded by a full stop, with a denial and `finalize`. The roll from f84e26c8 must also fail no write, which is new. No full stop is tested under load, but `TestFilesOfAnEarlierBuildOpen` kills each release under one |
| A restore has the newest version | `TestAnExtractFromAfterFinalizingHasTheNewVersion` is deleted | Justified. Eight restores of earlier releases' backups and archives must have it |
| A shared certificate cannot be shut out | `TestAReplaceShutsOutNoCertificateThatMachinesShare` expects exit 1 | Justified. The members must still get in |
| A proxy's Compact is refused | A marker is an assertion, and one test has one shard | Stricter |
| A live export takes only objects | The tests of order, versions and pacing are deleted. Those of locks go through a snapshot | Justified. The snapshot's test wants identical keys, where the old ones wanted only their order |
| The same | `TestAnExportTakesALeaseIDThatComesBackWithAnotherTTL` expects a refusal, and then a right second run | Justified, though it is a refusal of something that worked. The changelog has it |
| An import asks an apiserver | Eight tests of guesses are replaced by three, of which one has real apiservers | Justified. The two markers' cases are now refused |
| Direct writes need no apiserver | `AllFreeze` is deleted, and two rows on findings that expire | Justified for a frozen apiserver. **But they also covered one that only the gateway cannot reach,** and [that became an open door](the-record-after-f84e26c8.md) |
| The same | `RevokedRole` freezes the apiservers after the revocation | It now takes any failure within 1 s for a pass. `TestRenewalsNeedNoAPIServer` is its control |
| `vouch` needs consent, and `kube-flags` refuses distant routers | Tests pass the flags | As strict. The refusals have checks of their own |

## The test was wrong, or only its setting changed

| Test | Change | Verdict |
|---|---|---|
| `TestAFailoverAfterAMissedMove` | 30 seeds for one. Its filter passes an append that the follower must refuse, and the restarted follower need only have the members that it leapt to | Sound. Such an append gives the follower nothing, and the move does go on after the leap. Both make each run easier, and the product was mended in the same commit |
| The simulation's "a stripe does not know lease N" | It counts the clocks' jumps since the grant | Sound. The history's own check of leases already did |
| The striped simulation | It finalizes after revision 20, not 200 | Stricter, since it now meets version 11. It has less time at version 10 |
| `TestAQuietTenantPassesCallersThatRetryAtOnce` | It accepts no time-out, and bounds the wait again | Stricter. The bound is on the median of nine puts or more, and counts retries, so one slow put or a slower router still passes |
| `TestAClientThatMayNotDeleteMovesNoNewKeyAfterAnUpgrade` | 500 tries in place of a marker that tried until it showed | Fair. Nobody has counted the tries that the old bug needed |
| Tests that run a cluster | Each waits for cores of its own, so the relay tests need no run apart | Loads and limits are the same. No way to a deadlock was found, within a package or between two. But starvation by neighbours has shown bugs before, and now happens less |

## Later changes, up to a2d65d7b

| Test | Change | Verdict |
|---|---|---|
| `TestArrivingNodesListInTurn` | It runs for a list by name and for a whole one | Stricter |
| `TestListsThatFillTheirRoomStopNoWatchOrShortRequest`, `TestWatchesThatAreNotReadAreEndedCleanlyWhenTheirRoomIsFull` | They fill the room by lists of one name, and by several nodes | As strict. New limits would stop the old loads before the room was full |
| `TestClearanceFollowsItsModel` | It allows and then demands a stop while an unheard apiserver runs | Justified by the fix of the open door |
| `TestABulkReplicaShortensALongReplayUnasked`, and the marker on a tight disk | Markers became assertions. The first lengthens the replay three times, and no longer asks for a snapshot | Justified. The second's new form was not read |
| `TestAQuietTenantPassesCallersThatRetryAtOnce` | | Run 13 times on three cores, with the race detector in the client. All passed |

## Later changes, from f6f1f2fb to bb253882

Every test file that lost a line was read. None gained a skip, a replay or a retry.

| Test | Change | Verdict |
|---|---|---|
| The fault tests' `checkSettled`, the simulation's reads, and three tests of what a read settles | A get settles only its own key | Justified by the narrower promise, and as strict under it. Lists still settle every key, range deletes and stripes are new cases, and the simulation has ten more sabotages |
| The simulation's `openGaps` | It no longer cuts the log's last second | **A little narrower.** The product keeps 10 s unless its disk is crowded, so the scene asked for a leap that cannot happen. Other scenes still cut at random |
| `TestLeapsOverChangesAmongAllFaults` | 150 seeds for 50 | Safety is checked on a superset. The demand to meet one rare event is easier, but its rate is unchanged: 53 and 54 seeds of 600 |
| `TestManyReadsAddNoEntries` | A read may wait 7 ms, not 5 | It follows the new rule with the same slack. **The 2 ms are a real cost** to reads of a busy bulk shard |
| `TestAnEntryThatTheFollowersCommitIsAppliedOnce` | It no longer wants a snapshot to be allowed at once | Justified. That was the bug, and a new test cuts the log and stands for election |
| The tests of pods' statuses | A pod's GET is put off, never its PATCH | As strict for a workload that sends few statuses, and the limits on fairness stand. **The promise is narrower:** a workload that floods now waits with its deletions and its changes to unready too, and a good rollout of 1,000 pods may take 10 s longer |
| Two tests of a hung webhook | Markers became assertions | Stricter |
| Two tests of watches that move | Their mocks send real events | As strict, and the first now also forbids a break |
| `TestOtherCallsWaitInTurn` | 20 users for one | As strict. One user's gets now meet an earlier gate, which has tests of its own |
| `TestOnlyComparedAndAcceptedReleasesPass`, a header that is too long, and the storage suite | New rules, and a move | As strict. The suite calls the same cases |
| A health check's settling, up to 6292c15e | It settles only its own key | Justified by the same narrower promise |
| The striped simulations | Odd seeds have the class normal | It covers the new path, and halves the seeds of the class bulk |
| Two tests of one service account's reads | The mock answers once the callers have left | Justified, since past its budget of resets a request keeps its turn. They no longer show that a hang-up alone gives a turn back |

## A Revoke and another key's get

`TestTheRevisionOfAnyReadSettlesACanceledRevoke` took a revision from a get of another key. Since [gets settle only their key](gets-by-key.md), that promises nothing, and the test failed once on busy cores, after passing twice in CI.
It is now `TestTheRevisionOfAnyListSettlesACanceledRevoke`, which takes the revision from a list that does not cover the key. `TestAReadOfItsKeySettlesACanceledRevoke` has the get.

`TestRecoverOfAnOrderingGroupRunsNoWriteThatAReadHasSettled` also settled a write by a get of another key. Its keys now end in `/`, so that the get is one that promises this. No other test was found to rest on the old promise.

## From b198b54d to ea0607af

Every test file that lost a line was read. None gained a skip, a replay or a retry.

| Test | Change | Verdict |
|---|---|---|
| The outcomes of a direct write | It checks each status code, where it checked for an empty body | Stricter |
| An idle stripe's failover, which was a known bug | The followers are called first, in six phases | Justified, since only a call can notice. A stripe that nobody calls still takes 2 s |
| Leadership that circles, which was a known bug | Its replicas are starved | Justified by its subject. The old scene still fails, with 36 to 38 handovers in 15 s: complaints of every leader on sound machines move each one |
| Which replicas serve lists' pages | The leader is one of them, unless it leads a critical shard or a flood | It states the new rule, with two more cases |
| Three scenes of the simulation | [Their rare failures](bugs/a-second-failover-waited-for-a-gap.md#the-rare-failures-of-the-scenes) | Changed by this reader, so not judged here |

### A second reading

By a reader who wrote neither these tests nor the code under them.

| Test | Change | Verdict |
|---|---|---|
| `TestAnIdleStripeThatIsCalledReplacesASilentLeaderAsSoonAsAnIdleShard` | The same 450 ms, which must now be met, in six phases. The test calls the followers itself after 120 ms | Justified, but narrower. The old test was not wrong: what it showed is still so, and is now a stated limit in `docs/stripes.md` with no test but this one's 2.5 s wait. That a router makes the call is shown apart, by `TestFollowersAreCalledWhenADozingLeaderDoesNotWake`. Neither test joins the two |
| `TestLeadershipDoesNotCircleWhenRoutersComplainOfEveryLeader` | The same limits, which must now be met, with late ticks | Justified. The old scene was wrong: it stood for starved machines and had none, so nothing told it from the cuts that `TestEveryCutOfALeaderFromItsRoutersIsShort` wants answered at once |
| `TestAllStripesTogetherMakeNoMoreEntriesForBeingMany` | The same limit, with the pace of an ordering leader that is short of CPU | Outdated by design, and as strict for that case. With CPU to spare the limit is gone on purpose, which `TestWidthAddsNoWaitWhileCPUIsAmple` shows. The test hands the pace over itself, so it does not show that a stripe hears it |
| `TestDirectFollowsTheAPIServers/Encryption` | It waits for another reason in the log | Outdated, and stricter: the new text is that of one cause. The check of the ways is unchanged |
| `TestOnlyAWriteThatWasNotAppliedIsTriedAgainOrForwarded` | Status codes, and the object only in an answer | Outdated, and stricter. The outcomes and the counts of swaps are unchanged |
| The simulation's `openGaps` | It first waits for earlier gaps to be filled | As strict. The wait is bounded and fails the test, and sets the scene |
| The simulation's losses of a zone | `leapBytes` is the product's 8 MiB, where it was 0 | An easier scene under the same limits. Justified, since those limits are promises about the product's settings. These scenes no longer time a leap over a small gap |

`TestASwapIsNotOvertakenByItsOwnGet` was read by somebody who had not changed it. Its first case is as it was, it has a new one for a get at the machine's other router, and its control now uses a failed swap. It is as strict.
So were three more. `TestABulkReplicaShortensALongReplayUnasked` was an expected failure, and now demands the snapshots under load and checks the keys after a power cut. The fakes of `stripedscan_test.go` now compare whole values, over twice the seeds. `TestLargeRepliesToACrowdRunOnlyALittleAheadOfTheReader` has a tighter bound for its 64 replies.

# Did a test or promise become weaker after 22ef8551?

A reader who wrote none of the changes read those to every test file that had lost lines by 14db416a.

## Strictness that was lost

| Test | Change | Verdict |
|---|---|---|
| `TestAShardThatIsDownAfterARestoreEndsNoLeaseWithoutAPartThere` | 0d5f92b6 has it wait for the search before its fault | **Weaker.** Without the wait, its keep-alive timed out in 3 runs of 5. The old assertion conflicts with [a fix](bugs/a-lease-outlives-an-unlisted-part.md), so it is not back. `TestAShardThatIsDownBeforeAnySearchEndsNoLeaseWithoutAPartThere` checks less: the home renews the lease, and confirms once the shard returns. It marks the time-out as a known bug, which [has no fix](bugs/keep-alives-wait-for-every-shard-after-a-restore.md) |
| `TestOneCallersResetsFailNobodyElse` | 3d59f877 cancels puts in place of gets | **Restored.** With gets back, the renewal got 504 in 1 run of 5. With six copies on three cores and the race detector, gets failed 2 of 25, and the other two cases 3 and 5. That was [a bug](bugs/a-starved-gateway-blames-its-apiservers.md) |
| `TestARemovedMachineThatReachesNoOtherServesNoDeniedKey` | Its supervisor no longer woke | It now wakes after the rest. Passed 3 of 3 |
| `TestARevokeThatMissesAShardTimesOutAndCanBeRepeated`, `TestEventShardDown` | A Revoke is whole or refused | As strict from `finalize` on. `TestARevokeThatTimesOutIsWholeBeforeFinalize` marks the partial Revoke before that |
| `TestASecondFailoverDoesNotWaitForAGapToFill` | It finalizes first, and asserts | Stricter from `finalize` on. Without that, 6 seeds of 6 fail, which `TestASecondFailoverBeforeFinalize` marks |
| `TestACostlyClientStopsNobodyElse` | A marker that could not fail is gone | No assertion is lost, but an open bug still has no test: the lease p99 in a flood of swaps |
| `TestPromise` | It plays up to 15 times if the host steals time | Same load and limits, and the choice ignores the p99. But a slow run can now be dropped |

## Later changes

A second reader, who wrote none of them, checked these.

| Test | Change | Verdict |
|---|---|---|
| `TestARemovedMachineThatReachesNoOtherServesNoDeniedKey` | 9edf66e4 wakes the supervisor after 8 s, and reads for 5 s more | **Stricter.** The first 8 s are unchanged. With a router's rules made never to lapse, it fails. It takes any error for a pass, but its twin on the last release shows that this set-up serves the key. No test wakes router and supervisor together, as 22ef8551's did, but that one could not fail |
| `TestAShardThatIsDownBeforeAnySearchEndsNoLeaseWithoutAPartThere` | 9edf66e4 adds it | **It removed nothing, but hid a bug:** it dropped the keep-alive's result, so any error passed, and so did a false confirmation. It now excuses only `request timed out`, as a known bug, and requires that a newer lease is renewed meanwhile. 22ef8551's assertion, that the keep-alive succeeds, still does not hold |
| `TestMachinesCallOffAChangeOfStripes` | d84c3cb2 gives the file the cluster's generation if the killed `apply` had not saved it | **As strict,** by reading. Faults, load and checks are the same. An `apply` that never saved its file would still fail the next change. The test sets the generation, where the refusal says to take a machine's file, so it does not try that advice |
| `TestStripesThatAreBehindCostOnlyAFloodItsGrants` | 7cf1fa3e starts it with the burst spent | **As strict for the ration,** by reading: it has the same four steps. That the ration starts at once is no longer meant to hold. The new test covers the burst, its end, a long queue, and calms of 9 and 10 s. Neither measures the quiet puts that the ration protects |

A third reader checked the second's own change.

| Test | Change | Verdict |
|---|---|---|
| `TestAShardThatIsDownBeforeAnySearchEndsNoLeaseWithoutAPartThere` | 76539b91 keeps the keep-alive's result | **Stricter.** Any other error, a TTL of 0 and a confirmation now fail it, and a newer lease must be renewed. The lease must have been renewed to within 1 s of its TTL by the last keep-alive, where any gain passed, and it has aged 3 s first. Passed 2 of 2. Only the last attempt's error is judged, which lets the router find the new leader. The bug that it marks [has no fix](bugs/keep-alives-wait-for-every-shard-after-a-restore.md) |

The same was done, by a fourth reader, for every other test that changed from d89e392e to cc1f2e31.

| Test | Change | Verdict |
|---|---|---|
| `TestAnAPIServerHoldsFewRequestsForNodesWhileTheirShardIsDown` | 96ce04dd adds registrations and statuses to the load, and allows 16 held requests where it allowed 8 | **As strict for each window, weaker in sum.** Each still holds 4, but there are more, which is that [fix's cost](bugs/a-hung-webhook-for-new-nodes-stops-statuses.md). A status is now refused behind statuses, and no longer behind other patches. 22ef8551 had no such bound |
| `TestAStripesLastReplicaDeletesKeysAtTheRevokesRevision` | It is new, and tries each port three times | **Its retry hid [a bug](bugs/a-revoke-overlooked-a-leader-with-no-quorum.md),** now fixed. The retry stays, since a starved replica rightly counts as down, but each one is logged. A test with no clock has each state of the stripe |
| `TestAFailoverAfterAMissedMove` | It finalizes first, and asserts | Stricter from `finalize` on, with a restart too. `TestAFailoverAfterAMissedMoveBeforeFinalize` keeps the old case and its marker |
| `TestLeapsOverChangesAmongAllFaults` | It is new, and drops its window of 4 KiB before it awaits recovery | That [excuses followers that never caught up](bugs/a-failover-waits-for-a-missed-move.md) on a network that reorders. The product's least window is 1 MiB. Safety is checked throughout |
| `TestARecoveryServesNothingThatTheCallersFileDenies` | It waits until the machine has the file that it copies | As strict. The wait is in the set-up |
| `TestACopyOfASnapshotOutlivesItsConnection` | Its marker is an assertion | Stricter: the copy must end on the bad link, and a connection must have broken |
| `TestAReplicaOnAFullDiskTakesItsLeadersSmallerSnapshot` | It shares its steps with a new test | As strict. It has one more key, which is empty, and the added wait is true from the start |
| `TestNoKeepAliveIsConfirmedHoweverManyUnlistedPartsHaveExpired` | Its marker is an assertion, in another file | Stricter from `finalize` on. But the marker and the known issue went though the bug remains before that, and the fix's own harm had neither. Both have both now |
| `TestNoKeepAliveIsConfirmedIfAShardHasForgottenTheLeasesExpiredPart` | It is new | It takes any error for a pass, and proves nothing if the lease has expired first. The test above has neither gap |
| `TestAGapIsFilledAmongAppendsTruncationsAndPowerCuts` | Half of its seeds have a roster | As strict, with the same seeds |

The rest only gained cases or checks. Each new marker is given just the error of its one symptom, and other outcomes fail the test.

A fifth reader checked the test that 26ea6c1b replaced.

| Test | Change | Verdict |
|---|---|---|
| `TestARevokeIsAtOnceInEachStripeThatHasAReplicaThatKeepsUp` | It replaces `TestARevokeIsAtOnceIfEachStripeHasAReplicaThatKeepsUp` | **A fit replacement.** Five of the six old cases stand, each now for either stripe beside every other state, and for the end of a part too. The sixth, that a healthy leader needs no proof, is reversed: it was [the bug](bugs/a-revoke-stopped-watches-beside-a-survivor.md)'s fourth case. It failed for each of five faults put into the router: no question to a healthy leader, or to one with no quorum, no least revision, and no exceptions for a Revoke or for a part. It has no dozing stripe, as the old one had none, and no healthy leader that is behind |

## As strict, or stricter

All the others, by reading alone. No passing assertion became an expected failure.

- `TestRecoverRunsNoWriteThatAReadHasSettled` still passes without showing its bug if the delete reached no log.
- The feed's test rests its writers only to count, with the same bound.
- The simulation checks range deletes only for `key-`, which is all that they cover. It excuses `ErrBehind` only for a disk that has lost data.
- The drill's actors wait a minute longer only in their own unit tests.

An independent tester read two later changes. `resumeAtEveryRouter` leaves its two tests as strict. 8474227c's change to the test of a hung webhook is stricter, but dropped the case of a node that the gateway has not seen. That has its expected failure again.

A reader who did not write it found the new count in `TestEachAskIsAnsweredOnceAndHoldsNoGoroutine` as strict for every goroutine that the pool starts.

## Promises

`docs/guarantees.md` lost the exception for Revokes. These are weaker:

1. A Revoke across shards can delay reads of other keys, and fail them while its decider is down.
2. An old disk that is vouched for, or resumed with its machine's memory, is safe only if a peer that ran later answers. The old sentence covered only a reboot, and had no such condition.
3. In `docs/etcd-api.md`, a keep-alive after a restore no longer passes over a shard that is down.
4. There too, a Revoke is refused while a part's shard is down, or if its client's ping takes over 2.5 s.
5. There too, a router may hold four responses beyond its 512 MiB for lists, where it held one.
6. There too, an older lease's keep-alives time out until it expires if a recovery lost over 4,096 first uses, even if it had no key elsewhere. 22ef8551 renewed it, and also leases whose keys had expired.
7. In `docs/stripes.md`, a watch that waits for a stripe ends only while its router reaches or hears of the ordering group's leader. 22ef8551 had no condition, but its guarantees also kept watches open in a shard with no leader.
   A router that hears no replica cannot tell the two apart. 0d388579 made more such watches end, and took the rest out of the promise, so those are now a known issue.
8. In `docs/gateway.md`, the 4 s to a 504 do not hold for a gateway that is starved of CPU. That is the cost of [a fix](bugs/a-starved-gateway-blames-its-apiservers.md).
9. In `docs/overload.md`, a client that is denied `delete` may make fewer moves between leases. 22ef8551 let it delete keys that way.

These only look weaker:

- Four gateways for each apiserver, down from six, is the condition of a promise that 22ef8551 did not make: renewals go on while the Nodes' shard is down. It is arithmetic, not measured, and counts four of the five windows.
  Other agents that patch Nodes with a node's certificate fill the fifth, and four gateways would then hold 80 requests for 73 seats.
- The Revoke's row in `docs/etcd-api.md` now excepts keys that a restore brought back. 22ef8551 said so under restores, and promised nothing after `lease not found`.
- The exception for encryption in `docs/overload.md` was in that page's table already.

Every test in `conformance/promises.md` exists. CI runs all but `TestGatewaysRecord`. One of the gateway's rows is therefore checked in CI only without faults, by `TestDirect`.

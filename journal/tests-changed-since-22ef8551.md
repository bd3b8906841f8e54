# Did a test or promise become weaker after 22ef8551?

A reader who wrote none of the changes read those to every test file that had lost lines by 14db416a.

## Strictness that was lost

| Test | Change | Verdict |
|---|---|---|
| `TestAShardThatIsDownAfterARestoreEndsNoLeaseWithoutAPartThere` | 0d5f92b6 has it wait for the search before its fault | **Weaker.** Without the wait, its keep-alive timed out in 3 runs of 5. The old assertion conflicts with [a fix](bugs/a-lease-outlives-an-unlisted-part.md), so it is not back. `TestAShardThatIsDownBeforeAnySearchEndsNoLeaseWithoutAPartThere` checks less: the home renews the lease, and confirms once the shard returns |
| `TestOneCallersResetsFailNobodyElse` | 3d59f877 cancels puts in place of gets | **Restored.** With gets back, the renewal got 504 in 1 run of 5. With six copies on three cores and the race detector, gets failed 2 of 25, and the other two cases 3 and 5. That was [a bug](bugs/a-starved-gateway-blames-its-apiservers.md) |
| `TestARemovedMachineThatReachesNoOtherServesNoDeniedKey` | Its supervisor no longer woke | It now wakes after the rest. Passed 3 of 3 |
| `TestARevokeThatMissesAShardTimesOutAndCanBeRepeated`, `TestEventShardDown` | A Revoke is whole or refused | As strict from `finalize` on. `TestARevokeThatTimesOutIsWholeBeforeFinalize` marks the partial Revoke before that |
| `TestASecondFailoverDoesNotWaitForAGapToFill` | It finalizes first, and asserts | Stricter from `finalize` on. Without that, 6 seeds of 6 fail, which `TestASecondFailoverBeforeFinalize` marks |
| `TestACostlyClientStopsNobodyElse` | A marker that could not fail is gone | No assertion is lost, but an open bug has no test |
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

## As strict, or stricter

All the others, by reading alone. No passing assertion became an expected failure.

- `TestRecoverRunsNoWriteThatAReadHasSettled` still passes without showing its bug if the delete reached no log.
- The feed's test rests its writers only to count, with the same bound.
- The simulation checks range deletes only for `key-`, which is all that they cover. It excuses `ErrBehind` only for a disk that has lost data.
- The drill's actors wait a minute longer only in their own unit tests.

## Promises

`docs/guarantees.md` lost the exception for Revokes. These are weaker:

1. A Revoke across shards can delay reads of other keys, and fail them while its decider is down.
2. An old disk that is vouched for, or resumed with its machine's memory, is safe only if a peer that ran later answers. The old sentence covered only a reboot, and had no such condition.
3. In `docs/etcd-api.md`, a keep-alive after a restore no longer passes over a shard that is down.
4. There too, a Revoke is refused while a part's shard is down, or if its client's ping takes over 2.5 s.
5. There too, a router may hold four responses beyond its 512 MiB for lists, where it held one.

Every test in `conformance/promises.md` exists. CI runs all but `TestGatewaysRecord`. One of the gateway's rows is therefore checked in CI only without faults, by `TestDirect`.

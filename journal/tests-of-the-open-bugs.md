# Tests of the open bugs

Independent testers and a reading of the code left bugs that are not fixed yet. Each needs a test that is expected to fail, so that a fix is noticed and the known issues stay true.

Most were found on the real programs, under load. Such a run takes minutes and shows its bug only on enough cores, and a marker fails CI whenever its bug does not show.
So each test here shows the cause, on a mock or a model. It has a control, and excuses one symptom. None was tried against a fix.

Packages are under `internal/`, and those with no folder named are under `internal/gateway/`.

| Bug | Test | What the test leaves out |
|---|---|---|
| A copy of the audit policy that lacks a rule for one node is believed | `clearance`: `TestACopyThatLacksARuleForOneNodeIsNotBelieved` | A rule that names an object |
| A forwarded watch is as late as its apiserver | `gateway`: `TestAForwardedWatchLeavesAnApiserverWhoseCacheIsStuck` | It waits only 2 s after new requests have left that apiserver |
| Large ConfigMaps that are read by watches cost nodes their Leases | `gateway`: `TestALargeEventIsSentWholeOrNotAtAll` | It shows the useless part of an event. That such a watch never waits for the link, and the lost Leases, take a narrow link and minutes |
| Two edits of such ConfigMaps do the same | `served`: `TestAnEventIsKeptForAWatchThatWaitsForTheLink` | What follows once the watches have ended, which is the row above |
| Nodes that reconnect together are declared dead | `wire/greeting`: `TestANodeWithNoConnectionKeepsOneOfItsDials` | It shows the dropped dials. Whether nodes then die depends on the CPU |
| Renewals stop after 10 minutes beside an unknown apiserver | `clearance`: `TestRenewalsGoOnBesideAnAPIServerThatTheGatewayWasNotToldOf` | |
| A gateway that starts with no apiserver renews nothing | `clearance`: `TestAGatewayThatRestartsWithNoAPIServerGoesOnRenewing` | Tokens, whose 10 minutes `TestATokenOutlastsSilenceUntilItsLimit` has |
| Nodes' lists take the operator's room | `gateway`: `TestNodesListsLeaveRoomForTheOperators` | The answers hang at the mock, and not on a link |
| A slow metrics API stops lists of pods | `gateway`: `TestASlowMetricsAPIHoldsUpNoListOfPods` | It does not wait the 10 s for the 429 |
| An idle gateway refuses a burst of small reads | `listgate`: `TestAnIdleGatePassesABurstOfOneCallersSmallLists` | Gets |
| Idle apiservers get few statuses that change nothing | `podstatus`: `TestIdleAPIServersGetEveryStatusThatChangesNothing` | |
| Stalled readers pass the gate for lists | `gateway`: `TestAListThatIsNotReadEndsAtTheAPIServerWithItsTurn` | It has one list |
| A list by name in all namespaces passes that gate | `listgate`: `TestAListByNameInAllNamespacesTakesAListsTurn` | The apiserver's memory |
| An Indexed Job takes other workloads' share of statuses | `podstatus`: `TestAnIndexedJobHasOneWorkloadsShare` | |
| A few slow readers hold up served lists | `served`: `TestAListDoesNotWaitForSlowCallersOfEarlierOnes` | It takes their memory itself |
| One thin link delays every node | `linkqueue`: `TestCallersBehindAThinLinkDelayNoOther` | The order in which callers get turns, so a fix there must change the test |
| Ten seconds with no apiserver, dead or frozen, end every watch | `gateway`: `TestAServedWatchOutlastsAShortOutageOfAllAPIServers` | A freeze. It backdates the outage |
| Balancing ends `kubectl get -w` | `gateway`: `TestBalancingEndsNoWatchOfKubectl` | kubectl itself |
| Restarts in turn make nodes list again | `served`: `TestWatchesOfAQuietResourceOutlastAPIServersThatRestartInTurn` | |
| The control plane's HAProxy cuts sound calls | `gateway`: `TestTheControlPlanesHAProxyCutsNoCallForAnotherShardsOutage` | It only reads the file |
| The steps for pods give the `kubernetes` Service dead endpoints | `gateway`: `TestTheEndpointsForPodsLeaveTheAPIServersObjectsAlone` | It only reads the file |
| An Event is dropped if its apiserver fails before it answers | `gateway`: `TestARecorderRepeatsAnEventWhoseAnswerIsLost` | The mock resets the stream, and does not die |
| A lease ends late behind a crowd of others | `replica/state`: `TestALeasesKeyDoesNotWaitForACrowdOfEmptyLeases` | It counts entries, and not seconds. Stripes |
| An ended lease's ID cannot be granted while another shard is down | `router/leaseparts`: `TestAnEndedLeasesIDCanBeGrantedWhileAnotherShardIsDown` | It has only the step before the grant |

The dropped Event had only been read in the code. Its test is the first to show it, with client-go's own recorder.

## Where other tests demand the symptom

These are trades, so a fix must change the other test too.

| Bug | The other test | Why it demands that |
|---|---|---|
| Renewals stop beside an unknown apiserver | `TestClearanceFollowsItsModel` | That apiserver may have other settings |
| Dropped dials | `TestWaitingHandshakesAreDroppedOnlyWhileMostAreSpare` | [Most are spare](reconnecting-nodes.md) |
| The dropped Event | Those that expect 504 for a write whose answer is lost | It may have been applied |

The refusal of an ended lease's ID is deliberate too: [a put could join the old copy](bugs/an-ended-lease-already-exists.md).

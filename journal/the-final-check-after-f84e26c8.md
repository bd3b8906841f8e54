# The final check after f84e26c8

A tester who wrote none of the product ran every earlier find again, recorded what clients sent and got back under faults, and opened each release's files.
**No loss, wrong answer or open door showed.** One slowness that was thought fixed still shows on few, busy cores: `stress/09`.

The machine was busy throughout: its load average was mostly 100 to 700 on 32 cores. So this judges answers, and no time here is a measurement.
The scripts and rigs are not part of the project.

## The earlier finds

All 237 scripts ran once on fa530fa4, eleven at a time. 202 passed, 12 showed, and 23 could not run. Those 35 are below.

### Written for a command that has changed

All but the last two were run again on fa530fa4 from a copy, with only the stated edit.

| Scripts | Why they stopped | The edit | Then |
|---|---|---|---|
| `clients/01`, `02`, `03`, `11` | `import` has no `--etcd-servers-overrides`, and needs an apiserver for keys under `/registry/` | No such flag, and other keys | Pass |
| `clients/06`, `09`, `tools/04` | `export --to --cut-over` refuses what is not an object of Kubernetes | Values that are objects | Pass |
| `disks/03`, `06` | `vouch` needs consent | `--accept-data-loss` | Pass |
| `record/06` | The unified port takes a Compact only from clientv3 | clientv3's header | Passes |
| `reports/60` | `kube-flags` refuses another machine's routers | `--force` | Passes |
| `upgrade/03` | `restart --together` is gone | A stop of every machine | Passes |
| `upgrade/01`, `07` | They test `restart --together` itself | | No longer apply |

### Upset by the busy machine

These were run again on four cores, which other programs still shared.

| Scripts | The first run | Again on | Then |
|---|---|---|---|
| `guards/04` to `07` | The scripts took an empty `status` for a ready cluster | fa530fa4, with that mended | Pass |
| `exclusion/01`, `stress/05`, `stress/08` | A call timed out, or the load ran late | 65ec2b39 | Pass |
| `floods/03`, `07`, `k21` | Showed by their times | 65ec2b39 | Pass |
| `width/01` | Showed by its times | 65ec2b39, and 50e38e2e | Showed with a p90 of 43 ms, and then passed with 6.7. f84e26c8 had 64 |

### Still showing

| Script | On | What happens | Verdict |
|---|---|---|---|
| `stress/09` | fa530fa4, 65ec2b39, and twice 50e38e2e | While 200 callers list 200,000 TTL leases of the lease shard, renewals have a p99 of 160 to 280 ms on four cores. None fails. f84e26c8 had 213 ms, and the control 66 | **An open bug,** at least on few cores. The cause that was first found is fixed. The present one is not known, and it has no test |
| `stress/03` | 65ec2b39, and twice 50e38e2e | Beside 20,000 handshakes the renewals' p99 was 127, 50 and 117 ms, against a limit of 100. f84e26c8 had 46 and 66. The find was 2 s | **Not settled.** It may be the noise, or the new order of handshakes. It needs quiet cores |
| `floods/05` | fa530fa4, 65ec2b39 | No renewal is refused now, but their p99 was 166 ms. f84e26c8 had 608 | The find is fixed. The p99 is not settled: the script asks for eight cores |
| `width/02` | fa530fa4, 65ec2b39, 50e38e2e | The healthy apiserver's median on stripes was 37 and 19 ms on four cores, against a limit of 15. f84e26c8 had 271 | Much better, and not settled here. [A quiet machine gave 3 to 4 ms](where-six-cores-go.md) for a like load |
| `width/04` | fa530fa4, 65ec2b39 | Events returned 7.8 and 9.7 s after a power cut in a flood, against a limit of 5 | [Known](bounding-a-floods-replay.md): the replay is bounded, and the time in all is not |
| `newest/02` | fa530fa4 | With Kubernetes 1.38, GETs take 3 s while a stripe is dead | Known. [The manual](../docs/stripes.md) gives the feature gate that avoids it |
| `reports/61` | 50e38e2e, with `--force` | The controller manager loses its lease when a lease router's machine loses power | Open, and in the README. `kube-flags` refuses that layout |
| `reports/66` | fa530fa4 | `kubectl describe` takes 7 s beside 300,000 Events | It asks an apiserver. [The remedy is a gateway](../docs/gateway-under-load.md), which the script lacks |
| `newest/04` | fa530fa4 | A gateway that Go 1.26 built refuses ML-DSA keys | As documented. 50e38e2e passes when built with Go 1.27, as releases are |
| `watches/08` | fa530fa4, twice | A lease of 2 s ended before its put. In the second run, a grant of an ended lease's ID got `no leader` while the shard with its key was down | No longer applies: [that answer is the fix](bugs/an-ended-lease-already-exists.md), and the script takes any error for the bug |

## The record

Two rigs from earlier finds were brought up to date. Each run draws new random numbers.

**At the store,** callers use etcd's gRPC client on machines that are network namespaces, and each answer is compared with a model that is built from watches.
The checker now lets a get or a failed swap settle only its own keys, and no longer allows a late delete a second of slack. New callers swap three hot keys,
give up at any moment, and at once settle through any router, mostly by a swap that must fail. Without TLS, a third of them are up to a second away.

The checker reported all nine kinds of fault in a falsified record, twice. **With the failed swap's mark taken out of 65ec2b39, it found 14 late writes in 25 s.**

**Through three gateways,** nodes renew, write Events and statuses, and list and watch a Service and a ConfigMap, in later runs also from far back. All is compared with the store's own history.

| Record | Faults | Runs, by commit |
|---|---|---|
| Contended keys, on plain shards | Kills, pauses, cuts and lost answers | fa530fa4, 65ec2b39, 1ade6ad6, 50c3e130 |
| Two shards of four stripes | All kinds | 65ec2b39, 1ade6ad6 |
| Six stripes, nine routers, large lists and stalled watchers | Those of links and routers, and 0.5% loss throughout | 65ec2b39, 9cd95eb4, 1ade6ad6 |
| TLS, with four shards | All kinds | 1ade6ad6 |
| Power cuts that lose unsynced writes | With old and empty disks, and in the last two runs frozen and full ones | fa530fa4, 1ade6ad6; 9cd95eb4, 1ade6ad6 |
| Five machines that lose 2% of packets | Two at a time | 9cd95eb4, 1ade6ad6 |
| Beside a flood of updates | Power cuts; or restarts, with late watchers | 9cd95eb4, twice 1a35031f, twice 1ade6ad6 |
| The store's upgrade from f84e26c8 | Kills, power cuts and lost disks between its steps, and 0.5% loss | 65ec2b39, 1ade6ad6 |
| Gateways, on three stripes | Kills, pauses and cuts of gateways, apiservers and the store, and 0.5% loss | fa530fa4, 9cd95eb4, 1ade6ad6, 50c3e130 |
| The upgrade of store and gateways | The same, with no loss | 9cd95eb4, 1ade6ad6 |
| `TestGatewaysRecord`, with TLS and stripes, and `TestReads`, with new seeds | Their own | fa530fa4, 1ade6ad6 |

The store's 23 runs had 800,032 calls, 576 faults and 1.04 million watch events. 30,962 writes were applied in doubt.
The gateways' six had 92,499 writes, 90 faults, and 2,694 lists and watches of shared objects with 65,345 events. They put off 3,069 statuses.

| Promise | Result |
|---|---|
| An acknowledged write is saved, runs once, and a refused one was not applied | Held, at routers and through gateways |
| Each key is linearizable, and revisions are ordered | Held |
| A read settles a write that timed out | Held at routers, also for a failed swap. Not checked through gateways |
| A watch has no gap or duplicate | Held. Whether a compaction error was true was not judged beside floods or short histories |
| A TTL lease never ends early, and ends at one revision. A lock has one holder | Held |
| A served list never goes back, and no served watch or bookmark passes a change | Held |
| A status that is acknowledged is stored | Held |
| A revoked right stops new reads, and reads are audited | Held, in `TestReads` |
| The lease p99, and the times of failovers | **Not checked.** Four runs each had one call of over 7 s |
| Balancing, late apiservers, and mounts that pass the gate early | **Only read.** These loads are too small to set them off for sure |

Two tries at the gateways' upgrade judged nothing, by the rig's fault. In one, `keyspace up` kept its old program, and `finalize` rightly refused. In the other, the restarts outlasted the load.

## Every release's files

The suite opens the directories and backups of all six releases, and the archives of the two that had any: `TestFilesOfAnEarlierBuildOpen`,
`TestEveryReleaseIsUpgradedByAStopOfEveryMachine` and `TestEarlierReleasesDirectoriesBackupsAndArchivesOpenWhole`.

For other data than those tests', each of 640632b, 29af93a, 1b3e25a, 5fccd61, 22ef8551 and f84e26c8 was also filled by random calls on three machines, with a striped shard in all but the first.
50e38e2e then took over its directories, and in a second cluster restored its backup. Every key, value, revision, version and lease was the same in all twelve, and so was the directories' history, also after a crash.

Both programs of 87c7dca4 installed from a git URL, and printed their versions outside a checkout.

## By reading

The product's changes from fa530fa4 to 95e75701 were read, apart from the drills'. No loss, wrong answer or open door was found.
0812512d and 95e75701 are only in [the last records](#on-the-final-code).

| Doubt | Why it is none |
|---|---|
| A failed swap marks its key with an old stamp, which could hide a newer mark | Both generations of marks are looked at, and a mark only rises |
| It waits for a batch that might never run | A batch leaves the queue only to be proposed, or when the reign ends, which ends the wait |
| A mount that passes the gate early could skip its check of rights, or tell a stranger of a change | The caller's own request still follows, and an early refusal is dropped |
| A watch that is asked from the present could miss changes | Only the feed answers it. If that cannot, it is asked again from its own version |

No test that fa530fa4 had lost a limit. `TestAFloodsHistoryOutlastsARoutersRestart` had been overwritten by mistake. It still passed on 50e38e2e, and is back.
The new `TestNodesLeaveOverworkedGatewaysAndStayAway` went from 90 s to 4 minutes when moves were made more reluctant.

## On the final code

The product's code last changed before bbf081b1. These runs are of that code, with the tester's scripts, and were started by one of its authors.

| Check | Result |
|---|---|
| The records above, side by side, with 130 s of faults | All 15 held. The store's ten had 613,795 calls and 434 faults. The gateways' two had 81,050 writes and 58 faults. The others are the checker's own test, `TestGatewaysRecord` and `TestReads` |
| `stress/09`, `stress/03`, `floods/05` and `width/02`, alone on 32 cores | All pass. The first three had lease p99s of 49, 63 and 15 ms. So `stress/09` needs few cores |
| All 237 finds, twelve at a time | 215 pass. Of the other 22, twenty are in the tables above, and were not edited this time. `record/10` takes eleven minutes, and was cut off. It passed on fa530fa4. `stripes/08` showed in one of two runs, and is the README's bug of serializable lists |
| The README's two commands, in a fresh clone on two cores | Both pass, in 100 s and in 13 minutes, while the finds ran on the other cores |
| The whole suite, on bbf081b1 | Every test passed, and the linter found one test file unformatted. That was mended, and an overwritten test was put back. Then lint, vet and those packages' tests passed. The suite was not run again |

The suite took 58 minutes, where the aim is 40. Its caches were cold, and the host withheld up to 48% of the cores, so the two timed tests of the lease promise played 11 and 6 times, which took 17 minutes where they had taken 3. No play failed.

The second reading of changed tests found `TestAMirrorTellsBehindFromWrong`, the two tests of pages' turns, and the power cut in `TestMachinesReturnWithoutTheLastToStop` at least as strict as what they replaced.

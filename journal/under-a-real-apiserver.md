# What a real kube-apiserver showed

The control plane worked at the first try on both kinds of port. The storage suite and the promise test did not.

## Being better than etcd failed a test

A watch that starts at exactly the compaction revision gets that revision's event from etcd without its `prev_kv`.
We still had the old value and sent it. Kubernetes' `WatchFromZero` expects the watch to fail for want of it, so we
now leave it out. The suite's other two failures were in our wiring: a feature gate set after the store was built, and
the compactor's own read being counted as one of a list's.

## Which error a grant gets

With the event shard out of quorum, Event creates hung until the test ended (p99 20 s), though each call to the store failed
at once. The apiserver grants its TTL lease under a mutex, and clientv3 repeats a grant 100 times on `Unavailable`, so
each create waited 3 s for each one before it. etcd behaves the same. A bulk shard with no leader now answers a grant with
`too many requests`, which is just as true and is not repeated. The p99 fell to 4 to 8 s, and to 2 s with the FlowSchema.

## Lease p99 without quorum

Failing fast moved the problem. etcd holds the 2,048 Event clients for 20 s, and its apiservers are idle. We send them
straight back, 1,500 a second and in step, and Lease p99 was 141 to 195 ms against etcd's 28 to 405. The table is in
[earlier-figures.md](earlier-figures.md).

The first guess was the store. The apiservers' own histograms ruled that out. The second was that Events borrow
every idle seat of priority and fairness, so we tried a level of 12 seats that cannot borrow. On the busy machine:

| | Lease p99 without quorum | Updates over 100 ms inside an apiserver, of 10,000 | Events stored through apiservers in the flood |
|---|---|---|---|
| Stock | 445 ms | not recorded | 6,200 |
| FlowSchema | 289, 84, 173 ms | not recorded, 0, 3 | 2,000 to 2,600 |
| FlowSchema, with the flood sent from another process | 53, 79, 45 ms | 18, 6, 0 | 2,000 to 5,200 |

With the FlowSchema the test saw 173 ms while only 3 updates in 10,000 had spent 100 ms in an apiserver. Its clock shared a Go
scheduler with 2,048 clients and 600,000 writes a second, so it was partly timing itself. The flood now comes from another
process, with the same load and limits. Stock apiservers and etcd have not been measured that way, so how much of the gain
is the FlowSchema's is not known.

The FlowSchema has a price: 12 seats at the latency of an overloaded shard carry fewer Events.

## Again, with credit and the leadership policy

`TestPromise -full` is sized for 32 idle cores, and had 16. One run was followed by three pairs with 640632b, of which the last two shared their cores with other tests. **Every run failed**, on both builds.

| Build | Load average after it | Lease p99 in the flood | Without quorum | Updates that succeeded |
|---|--:|--:|--:|---|
| The new build, beside three memory benchmarks | 36 | 57 ms | 143 ms | All |
| 640632b | 47 | 50 ms | 103 ms | All |
| The new build | 46 | 40 ms | 122 ms | All |
| 640632b | 228 | 645 ms | 232 ms | All |
| The new build | 450 | **9.8 s** | 544 ms | **99.2% in the flood; 79 of 1,000 nodes lost**, with a grace of 10 s |
| 640632b | 525 | 212 ms | 3.4 s | All |
| The new build | about 300 | 150 ms | 316 ms | All |

In the run that lost nodes, starved routers complained of leaders that were well, and there were 34 handovers for that reason. Many did not complete, and each of those was repeated at once.
A leader takes no write during a handover, so in `TestFailingHandoversLeaveTimeForWrites` it took none for 724 ticks of 800. It now waits a second after one that failed. That delays the cure
for a real cut by as much, if the first try fails.

**That is not shown to be the cause.** The lease shard's handovers all fell within nine seconds, its followers' disks were called slow at that time, and the apiservers were starved too. The test was not run again.
A unified router that has no write for a shard can still complain of its leader, after a second's silence.

## Why starved apiservers have no marked test

A marked test must fail for the bug and pass with a fix, within seconds and on any machine. We found none that can, and ran none.

- An apiserver that is paused or held to a part of a core for 100 ms at a time makes Lease updates that slow with any store. No change of ours would make such a test pass.
- Starving the store along with it has the same fault, and does not tell the two apart.
- The loss of nodes came in one run of seven, at a load average of 450, and its cause is not known. A test that imitated one guess would mark the guess.

The store's own parts have tests:

| Part | Test |
|---|---|
| The p99 through real apiservers, on idle cores | `make test-promise`, which CI runs with no marker |
| Handovers that fail again and again | `TestFailingHandoversLeaveTimeForWrites` |
| A leader that alone is short of CPU | `TestALeaderThatAloneIsShortOfCPUHandsOver` |
| A shared disk that limits operations | `TestACriticalLogIsProtectedOnADiskThatLimitsOperations`, marked as a known bug |

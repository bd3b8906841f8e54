# A review of the round that began at 640632b

Someone who wrote none of it read the new code for lost data and wrong answers, and every change to an existing test. It covers main up to e28952d.

## Findings

| Finding | Evidence | State |
|---|---|---|
| Events got stripes by default in any file of five machines with no placement. That includes every file under `keyspace up`, which drops the placement, and a hand-written one with an `id`. Such a cluster of 640632b would have been refused as not fitting its data | `TestOnlyAFileWithNoIDGetsStripesUnasked` failed | Fixed: only a file with no ID gets the default |
| A read of one key settles timed-out writes in its own stripe alone. kube-apiserver takes the revision for a list from its cache with such a read. So that list can miss a timed-out write which another stripe holds, and which is ordered later. The window is long only while that stripe cannot reach the ordering group. A get of the key, or a list from the store, settles it | By reading | Open. Asking every stripe would make those reads fail with any one of them |
| `recover` passes over a stripe that has had no directive in its epoch. If the ordering group had committed that stripe's first report just before it was lost, the stripe stays orphaned, and a second `recover` finds nothing to do. It takes a second disaster within milliseconds of a recovery | By reading | Fixed: [see below](#a-second-review) |

No lost write and no wrong answer was found.

## What was argued again

- **The seal.** The four cases of [its argument](sealing-a-disk.md) hold for five replicas, for an empty or older disk, and during growth. A late request for a token can only replace one, and the seal is gone from any log that has lost data.
- **Applying ahead of the disk.** The Raft library sends a candidate's requests before its own vote is synced, so a replica can lead in a term that its disk never hears of, and could win that term again after a crash.
  That would let it write two different entries with one index and term. It cannot, because it proposes nothing until its first entry is committed: either its own disk has the term, or a quorum has an entry that its old log lacks and will refuse it.
  **Letting a leader propose before it is `Serving` would open this.**
- **Stripes.** A replica passes over revisions only once it has every directive issued by then, so learning early and replaying the log agree. A stripe's page is never empty with more to come, which the merge relies on.
- **Old entries.** Raising the largest request to 10 MiB makes more Txns measure their replies, but none that 640632b accepted can come out too large.

## What was run

| Run | Result |
|---|---|
| 640632b under 16 s of puts, deletes and leased keys, with a snapshot, a split and revocations, and then SIGKILL. This build opened the directory, and restored its backup into stripes. Once with partitions, before those were removed, and once with five machines | All 1,634 and 1,718 keys were equal in every field, and the same keys went with their leases |
| Packed values in stripes, through a split and restores to three stripes and to one | Equal |
| The simulation, plain and striped: 500 new seeds each with its own client and proposer, and 400 with the real ones | Passed |
| The simulation without the duplicate check, the read's quorum round, or the log's sync | Failed at seeds 0, 82 and 2, as it should |
| Servers built with the race detector, under the tests of stripes, packing, locks and copied leases | No race was reported. The fault tests passed. At a load average over 100, two tests of operations failed on timed-out writes, and the dry run of `recover` gave another error than expected, which was not kept. Those three pass with the usual build. `TestUnreadWatchesHoldLittle`, which bounds memory, failed under the detector too |

## Changed tests

| Test | Verdict |
|---|---|
| Import's leaking fence now needs a change, not just a revision | Justified: a stripe spends revisions on refused writes |
| `TestAuditEndsOnlyUnrecordedCopies` | Its replacement runs real processes, but had lost the least and greatest IDs. Restored |
| Import and export ran on stripes in place of partitions, which still existed | Restored, until partitions were removed |
| A crowd's refusals: at most 0.1% after any wait became a p99 of 100 ms among those that waited | Waiting up to 90 ms is [a recorded cost](fair-queuing-and-shedding.md). Now at most 0.1% of all may take over 100 ms |
| The window's model became the credit's, with looser bounds throughout | The old bounds are back wherever 40 seeds meet them. **These remain looser:** 80% of capacity for 85% with syncs of 10 and 50 ms, and 370 ms for 300 with the latter; 70% for 80% after a disk slows; 40 s for 25 to recover from that; 40% for 50% when starved; 23 ms for 20 on a slow shard. The old model lacked the routers' delay |
| `TestTheLongestLogDoesNotWaitForItsTurn` got prompt disks | As strict: without its rule, all 10 seeds fail |
| The recovery of stripes moved to a bulk shard, with no reason given | Back on a critical one |
| gzip, kubeflags, ended leases, the costly clients, the fault tests' checker, the simulation's client and proposer, the tests that moved out of `host`, and partitions' cases | As strict or stricter, or gone with their feature |
| Clients' narrowed windows, and the held refusals | Gone with the code |

### The brake

Held refusals were removed with no measurement. `overload-retry` at its default scale, on 16 cores of a busy machine:

| Build | Data on | Quiet p99 | Refusal p99 | Lease write p99 |
|---|---|---|---|---|
| 640632b | The shared disk | 668 ms | 672 ms | 8.6 ms |
| Shortly after 2acc9ab | The shared disk | 510 ms | 475 ms | **442 ms** |
| The same | Memory | 463 ms | 438 ms | 6.9 ms |

So nothing shows that the brake is missed, and both builds miss the scenario's targets here. The second run broke the lease promise. Pod writes stalled for 1.9 s in it too,
so the disk, which other work was using, is the likely cause. The third run was made to test that, and does not prove it.

## Not read

The packer and its Huffman code, `sickness.go`, the disk's bucket, `admission` beyond its tests and turnover, `link`, `netpace`, `rolling`, most of `host` and `rpc`, `adminapi`, and the drill.
Of the Raft library, only its rules for sending votes and for applying unsynced entries were read again. Nothing of grpc-go or clientv3 was. Budgets and disk reserves were read, and not run.

## A second review

Another reader, who also wrote none of the code, covered e28952d to 4e67ff4, and the fixes of the hour before. No lost write and no wrong answer was found.

| Finding | Evidence | State |
|---|---|---|
| The orphaned stripe above is real. `recover` succeeded, `status` called the shard healthy, and the stripe's writes timed out | `TestOrderingGroupIsLostJustAfterAStripesRecovery` failed | Fixed: every stripe restarts with its ordering group. `status` still cannot see an orphan, though no way to make one is now known |
| A list that had its memory waited without limit for a turn at a replica | `TestOnlyAListThatHasNotBegunIsRefusedForWantOfATurn` failed | Fixed: a first page waits 3 s and is then refused. Later pages still wait, so as not to waste the earlier ones. The gain on a starved machine was not measured |
| No test needed a read's wait for queued writes | Without that rule, 300 seeds of the simulation pass | `TestAReadWaitsForAWriteThatIsNotYetInTheLog` fails without either half of it, and without the same rule in `Vouches`. The line is gone from the sabotage script |

Read, with nothing found: `StandDown` and the rest of the ordering group's recovery, the stripes' read-ahead and resting tails, their serializable lists,
the restore of partitions, the writer's earliest deadline, and the critical shard's ration. Of the removal of partitions, only the restore and the changed tests were read.

| Changed test | Verdict, by reading |
|---|---|
| `harness.TryStatus` | As strict. This build always prints `committing`, so the fallback serves only earlier ones |
| Partitions' tests, ported to stripes | As strict. What went was their refusals. Paged lists, resumed watches and namespace deletion run on stripes in the Kubernetes workload |
| `history.valueAt` | As strict. A read of an absent key has no revision to compare |
| `TestRecoverOfStripesMakesClientsRelist` | Stricter. A refusal became a recovery that is checked, and the loss of all groups is still played |
| `TestTheLongestLogDoesNotWaitForItsTurn` | The limit is the same, but it no longer covers slow disks. Its rule is still tested, as recorded above |
| `TestPaceSurvivesClockJumps` | As strict: the same jumps and bounds, on the bucket |

### The long fault suite

One run at 4e67ff4, four tests at a time, on 16 cores that other work shared, at load averages of up to 520. Of its tests 42 passed and two failed. Six were skipped, which need several machines or an earlier build.
Neither failure was a wrong answer, and neither was fixed:

- `TestIdleShard/bulk` changed its term with no fault. The leader heard no quorum for its timeout. The change from idle to busy was suspected, but the lease had not yet ended,
  and by the timers it takes a heartbeat that is unanswered for 250 ms. That is likely for processes of low priority on such a machine, and is not proved.
- `TestIncompleteReplicaIsAskedForThePast` had one put time out, while its shard had a bare quorum and routers reported the disk as the limit. The cause is not known.
  Six more runs, made to find it, passed, and a probe beside them saw no sync of over 300 ms.

### Two striped tests under starvation

`TestStripedLeadersFailAndNoWriteDoes` and `TestStripedDisksAreRebuilt` had each failed once. Both were brought back, unchanged. Other work used the same cores.

| On two cores | Runs | Result |
|---|---|---|
| Two clusters and their clients | 8 | Two failed, together, with about 49,000 timeouts each. Their histories broke no other promise |
| Four clusters, and six, with their clients | 4 and 6 | Some gave up waiting for a write or for health. The rest were stopped unfinished |
| Four clusters, and six, with the clients on other cores | 4 and 6 | All passed. Restarted processes may have left the two cores |

**What starves is the test's own process.** It holds every client, sends on a schedule whatever becomes of earlier calls, and gets no more of the cores than any one server.
Its 10 s deadlines fired after up to 48 s, and writes failed for 45 s before the first fault. In a later run its sockets held up to 450 KB of unread replies while the routers' held nothing.
So the store was not changed for this. Whether the two first failures had the same cause cannot be known.

Starved routers still move leadership for `routers cannot reach it`: in the two failed runs, mostly in the shard of events, which had no fault. The damper has not ended that.

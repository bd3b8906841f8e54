# A review of the round that began at 640632b

Someone who wrote none of it read the new code for lost data and wrong answers, and every change to an existing test. It covers main up to e28952d.

## Findings

| Finding | Evidence | State |
|---|---|---|
| Events got stripes by default in any file of five machines with no placement. That includes every file under `keyspace up`, which drops the placement, and a hand-written one with an `id`. Such a cluster of 640632b would have been refused as not fitting its data | `TestOnlyAFileWithNoIDGetsStripesUnasked` failed | Fixed: only a file with no ID gets the default |
| A read of one key settles timed-out writes in its own stripe alone. kube-apiserver takes the revision for a list from its cache with such a read. So that list can miss a timed-out write which another stripe holds, and which is ordered later. The window is long only while that stripe cannot reach the ordering group. A get of the key, or a list from the store, settles it | By reading | Open. Asking every stripe would make those reads fail with any one of them |
| `recover` passes over a stripe that has had no directive in its epoch. If the ordering group had committed that stripe's first report just before it was lost, the stripe stays orphaned, and a second `recover` finds nothing to do. It takes a second disaster within milliseconds of a recovery | By reading | Open |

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

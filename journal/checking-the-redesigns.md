# Checking the redesigns and the gateway

**The problem.** Leases' parts, members, the cluster version and the gateway came with tests by their own authors. So someone who wrote none of them listed the manual's promises, and tried each on running clusters.
All ran on four cores of a busy machine, so no time here is a measurement. No loss and no wrong answer of the store was found.

## Recorded under faults

The five-machine runs recorded 991,943 answered writes, 421,792 reads and 3,017,042 watch events in all. Holders of leases made 163,655 calls.

| Promise | Check | Runs | Last on |
|---|---|--:|---|
| A lease ends early in no shard. A keep-alive covers every part. A Revoke leaves no key. TimeToLive lists just this grant's keys. A backup has whole leases | `TestLeasesAcrossShardsMeetFaults` | 11 | 0c518431 |
| Those, and the first table of guarantees.md, while replicas move, grow to five and shrink | `TestMachinesTradeReplicas` | 4 | 0c518431 |
| The same through an upgrade, a way back and `finalize` | `TestMachinesRollToTheNextRelease` | 3 | 0c518431 |
| That table, when a move is killed and a disk is emptied or put back from a copy | A throwaway test, with 31 such changes | 4 | 27ba7ee0 |
| That table, when machines fail | `TestMachinesFail`, with new seeds | 2 | 27ba7ee0 |
| The leases' promises through two splits, and through `restart --together` from 5fccd61 | Throwaway tests | 1 each | 66f5fc51 |
| Sweeps of dictionaries change no value, through kills, a split and a restore | A throwaway test, which compared 3.8 million values | 3 | 5dbb0843 |

On 2525a05b the first two, `TestMachinesFail` and the tests of settled writes each passed once more.

We broke three rules of the parts to try the new checker: the renewal of parts, the finishing of a repeated Revoke, and the end of a lease that has outlasted a part.
It missed the third, since its random outages were too short. It now begins with an outage of the default shard that outlasts the TTL, and catches that one too.

## Tried as a user

| Area | What held |
|---|---|
| Old data, last on 0c518431 | Directories and backups of all four releases open whole. Each had 482 keys, 174 leases of four ports, reused IDs, two splits, and stripes if the release has them. Short leases then expire unasked |
| Parts | TTLs from -5 to 9,000,000,000 s. Renewals on the default shard's port, and under `NOSPACE`. A stream with 3,000 leases of a dead shard still renews its others |
| Members | 36 moves in a row, and a restore after them. A power cut of all machines in or just after 14 moves, half of them of a lone replica. Three removed replicas of five that return alone serve nothing, even if vouched for |
| Versions | `finalize` and `restart` refuse as the manual says. Splits, backups and moves work between mixed builds. A build that is too old changes no replica's file |
| A replica that differs | A build that spoils one value gave it to one or two reads, half a second apart, as the known issue says. One against one, the shard served no read, backup or move until `check --trust` |
| `vouch` | Neither it nor `disks_never_rolled_back` lets an emptied disk and a stale one serve |
| Partial backups | They never pass for whole. Six wrong restores are refused, and leases survive an emptied holder |
| Routers | A frozen one is replaced. An apiserver's own routers keep its renewals and probes when they are cut from Events |
| Import, export, `reopen` | An unnamed or frozen member of etcd stops the cutover. Leased keys and an unfinished import are refused |
| The gateway, on a3f7e25b | Of 564 requests with 18 kinds of certificate, forged headers and tokens, none got in that the apiserver refuses. A watch ends with its certificate |
| `--direct`, on 81da2305 | 532 writes got the apiserver's own status, also with a webhook that refuses one node |
| Both drills | They refuse bad flags, and found no wrong answer in twelve runs, ten with a fault. A frozen lease router raised the lease p99 to 1 s, and one run beside starting apiservers had 0.6 s |

## Found

| Find | Outcome |
|---|---|
| After the apiservers had reloaded a webhook that refuses a node, `--direct` renewed its Lease for 50 s | Fixed. The bound is now 30 s, and the same test took 0.7 s |
| `kube-flags --machine` named a router that the manual says to remove | Fixed |
| The gateway's own errors could be cached, and it drops a certificate's UID unless the apiservers have a flag | The first is fixed, and the second is in the manual |
| [An empty `--will-restart`](bugs/an-empty-prefix-covered-every-key.md) covered every key | Fixed |

**Our wrong alarms.** A build that always spoils the value spoils it again in the rebuild, which looked like a rebuild that never came.
A first run of the sweeps missed one key after its restore. That test also counted puts made after the backup had begun. Once it recorded their times, only such keys were missing.

**Not checked.** Separate machines, lost unsynced writes, a full disk during a move, `disk_iops`, Kubernetes before 1.34, and any promise of speed.

## A second look, at what landed last

Another person who wrote none of it checked 14406b50, on two cores, with one apiserver and lone replicas. No loss and no wrong answer was found.

| Area | How | What held |
|---|---|---|
| `--direct` with `--config` | The manual's steps, with TLS and only a client's certificate, outside a pod | All three kinds of write became direct |
| No write twice | 1,394 patches of four Events, each with its own text, while the shard and its routers were frozen and killed. The history was then read back | All 1,216 with status 200 were applied once, at the revision in their answer. None of 169 with 429 or 4 with 500 was. Two of 5 with 504 were, once |
| Remembered copies | An Event was changed, deleted and made again behind the gateway. A Lease was changed and deleted | No stale copy was stored. An old version got 409, and another node 403 |
| Events' TTL | `--event-ttl=40s` | A direct Event lived 43 s |
| Campaign | 20 pairs on one lease through two routers, some with an empty value | Each had its own value at the revision of its answer |
| A read settles a timeout, after 7b0a5e53 and ee2f8949 | By reading | A delayed ping is dated when it leaves. `lifeOf` still needs a probe that left after the stamp, and never passes `sendBy`. A Hold with no stamp releases nothing |
| Seals, the window of keep-alives, pooled buffers and the HTTP/2 server | By reading, and one body of 935 kB each way | Nothing but the second find below |

| Find | The smallest fix |
|---|---|
| The manual's flags for `--direct` have relative paths, and the pod had no working directory. Run from `/`, the gateway exits | `workingDir` in the pod |
| A direct Event kept its seat until its answer was written, which waits without end for a caller that grants no window. In a build with 32 seats, 40 such requests gave another node 429 | Leave the seat when the answer begins, as forwarding does. That node then got 201 |

**Our wrong alarm.** A first run missed 512 answered patches, since its watch had ended with `no leader`. The second read the history afterwards.

**Not checked.** The race detector, the gateway's memory under load, and the export's search for remnants.

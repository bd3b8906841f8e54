# The clients' record, and a try at each fix

A model that wrote none of the product's changes tried each fix as it landed, from the manual, with stock clients on real processes. It also recorded what clients sent and got back under faults.
All of it ran on three cores of a machine that others kept busy, so it judges answers and not times. The rigs draw new random numbers in each run, and are not part of the project.

## What it found

**One open door.** A gateway that reached the store but not its apiserver kept that one's last settings with no limit in time. The apiserver was restarted with an audit policy and with encryption of Events.
A minute later the gateway still stored an Event, in plain text and unlogged. The design had taken an apiserver that is silent to the gateway for one that answers nobody. It was found by doubting that one sentence of the code's comments.
After [the fix](bugs/a-cut-off-gateway-writes-by-old-settings.md) the same steps store no Event. Renewals still go on, for up to 10 minutes by the manual. With the only apiserver frozen, killed and restarted over 70 s, no Event or renewal failed.

**A missing limit.** With every apiserver frozen, renewals failed 5 s after the rules' shard stopped too. The manual did not say so, and now does.

**A wrong proof,** among [nine limits](nine-limits-checked.md).

## The fixes

| Fix | What was tried | Result |
|---|---|---|
| No lease is renewed across a recovery | Seven shapes of lease, over ten kinds of recovery and restore, and three before `finalize` | Just the leases with something in that shard were refused. Refused keep-alives kept no key past its TTL |
| The same | Leases through changes of stripes, a split, a lost disk, `vouch`, `reopen` and the upgrade | All stayed renewable |
| A lease ends at one revision | 3,594 leases of ten keys, while 21 faults stopped stripes and the ordering group. A watch, and lists of three kinds | No wrong answer. The same rig gave 1,351 on f84e26c8 |
| The upgrade from f84e26c8 | Four runs under load: half way and back, with kills and a change of stripes, with a machine dead, and with a stripe paused at `finalize` | Nothing was lost. With no fault, none of 28,905 writes failed, and the longest gap was 134 ms |
| An orderly shutdown | 16 shutdowns of three and five machines in random orders, under load, after which a minority stayed dead | Each served within 9 s, by itself or by the command that `status` gave. No acknowledged write was lost |
| A dropped machine's certificate | Names with spaces and no unit. A dead store and a machine of routers were dropped after a full restart, and the cluster restored | Shut out. If they had died before the upgrade, the command failed as the manual says |
| Refused watches | A rule denied a running watch, alone and beside others, in Python and Node | Each was told, and later watches worked |
| A proxy's Compact | Through the proxy on both kinds of port, and from etcdctl, Python and Node | Only the proxy's on the unified port was refused |
| An import asks an apiserver | A real one on two etcds, under writes, with custom resources named `nodes` and `events`, and a dead aggregated API | Both forgotten overrides were named, one of which had no object. The right command passed five of five times |
| An export to a snapshot | Under writers, after random calls. Twice the command was paused until its fence lapsed | etcd had every acknowledged write, and the same revisions, versions and leases. The paused runs wrote no file |
| Audit | An apiserver restarted with a policy that names one node | 40 Events were stored, and 40 logged |
| Direct writes with the apiserver frozen | Through another apiserver: a webhook, a label, a policy, a quota, a namespace, a binding and a role | Each stopped the writes within about a second |
| Gateways share the nodes | 720 of client-go's reflectors behind the shipped HAProxy file | No gap or stale cache. A gateway's restart and an apiserver's death cost no list, a gateway's death 38, and the second apiserver's death 53 |

Three alarms were the rigs' own: a recovery that had deleted no folder, a first put that was refused and not repeated, and `cap`, which exits 1 while a router is down.

## The record

It was taken twice: as the fixes landed, and again after them. Faults were kills, pauses, cuts, lost answers, power cuts that lose unsynced writes, and lost, old, frozen and full disks.
The store's checker first reported all nine kinds of fault in a falsified record.

| Record | From 71c74703 to 51d2bbc4 | From 4bd293ff to a2d65d7b | Broken promises |
|---|---|---|--:|
| Random calls on plain and striped shards, against a model | 8 runs, 642,608 calls, 178 faults | 3 runs, 103,262 calls, 42 faults | 0 |
| `faultcheck`, across the upgrade and `finalize` | 39,930 writes, 47,318 reads, 38 faults | 25,413 writes, 29,228 reads, 19 faults | 0 |
| `TestGatewaysRecord -record direct` | 44,905 calls, 12 faults | 46,195 calls, 12 faults | 0 |
| Nodes' writes through three gateways, against the store's history | 25,066 writes, 23 faults | 27,823 writes, 30 faults | 0 |

The changes for tight disks, long replays and lists came last. They had only one run of the first kind, with 18 faults, and one of the last.

| Promise | Result |
|---|---|
| An acknowledged write is saved | Held |
| Each key is linearizable, and a shard's revisions are ordered | Held |
| A write runs at most once, and a refused one was not applied | Held, at routers and through gateways |
| A read settles a write that timed out | Held. About 23,000 writes were applied in doubt, and no put after a read had missed it |
| A watch has no gap or duplicate, and says when it is compacted | Held, for 7,308 watches with 1.2 million events |
| A TTL lease never ends early, and ends at one revision | Held |
| A lock has one holder | Held, for 693 holdings |
| A restarted replica waits until it is proven | Held, as far as that old and empty disks lost nothing |
| One group's outage stops only the calls that need it | Held, in one run |
| Leases keep 99.9% and a p99 of 100 ms beside a flood | **Not checked.** It needs a quiet machine |
| The times of failovers, and health by commit progress | **Not checked** |
| The gateway puts off only crashing pods, and admits lists by cost | **Not checked** |

## Three fixes that were tried later

| Fix | What was tried | Result |
|---|---|---|
| An unsure `create_revision` | Nine shapes of Txn, Proclaim and Resign. After a recovery, also of an unfinalized f84e26c8, and then after an update, a compaction, a restart, a second recovery, a restore, and a change to three stripes and back | All were refused. A pair of compares, "over r-1" and "under r+1", passes. It names no unsure revision, and no known client sends it |
| A denial's wait | Just after a drop: a kill of the replicas, a kill of every process but the supervisors, a full restart, and one beside a machine whose supervisor was frozen, so that its old replica had not seen the drop | `apply` returned 22 s or more after the drop, each time |
| A machine that returns during a recovery | 18 returns at random moments under a writer, during changes from 1 to 2, 2 to 3 and 2 to 1 stripes. Six came within 1.5 s after the log was forced | None of 1,964 acknowledged writes was lost, and the shard became ready. If the machine was back within the command's wait, nothing was forced. In three such runs the command exited 1, since it looked for the old stripes, though the shard served |

## Gets by key, and stripes that push

The checker was narrowed to the new promise: a get settles its own key, and any other read settles all. Its impatient callers gave up puts, swaps and range deletes at random moments, and at once read that key or a bare prefix through any router.
From b3263e05 to 27c83647 there were ten runs, with 317,609 calls, 363 faults, 21,178 writes applied in doubt, and 5,902 watches with 705,978 events.
They covered plain and striped shards, eleven routers, changes of stripes, a mix with f84e26c8, and its upgrade through `finalize`. **No promise was broken.**

The first run had one delete that no call explained. The checker then matched each delete to the call in doubt that had ended last, which can take a later delete's only candidate. It now takes the one that ended first.
That record was not kept, so the cause is inferred. The nine later runs, two of them with the same flags, had none.

Three more runs, with 197,877 calls, held on adb66516, where a get passes other keys' writes.

**One wrong answer was found by reading, before it was released.** 5621da9d let a tail replace entries that the leader of the present term had been told were stored. That leader's next heartbeat could then commit the wrong entry.
No record could be expected to meet that order of messages, but a script of three messages shows it: `TestATailReplacesNoEntryThatALeaderStillCountsOn`. The change was taken back.

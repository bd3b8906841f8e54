# The outages, checked as a whole

**Problem.** Six kinds of ordinary failure stopped a cluster of f84e26c8. Each was fixed by itself, and nobody had played them all on one build.

**Result.** The fourth does not hold for a large Raft group. The sixth holds for starved CPUs, and not for full links. The rest hold.

The runs are of fa530fa4, one each, on two cores of a machine whose load average was often over 100. Machines were network namespaces, under 900 writers that renew as nodes do.
The cuts closed no connection, and dropped no unsynced page. No writer was silent for 40 s, and every key was read back.

| Failure | The aim | Played | Test under load | Holds |
|---|---|---|---|---|
| 1. A site goes dark, and one machine stays off, with `disks_never_rolled_back` | Back within 15 s of its machines | The longest outage of three shards, with the 2 to 5 s for which machines were off: shutdown in turn 12.7 s, together 13.2, power cut 12.4. With one dead, a second's clean reboot 11.4, its power cut 11.6, and both others' 11.9. A zone and one more machine 11.3 | `MachinesReturnWithoutTheLastToStop` | Yes |
| 2. The same without that setting | `plan` asks, and `status` gives one command, which wants consent and works at once | Leases were stored 3.8 s after that command began, and 4.2 s after a shutdown. Plain `vouch` exited 1 and changed nothing | The same test runs what `status` prints. `PlanAsksAboutTheDisksOfANewCluster` needs no load | Yes |
| 3. A follower fills its disk with compacted history | It catches up | The script that showed it passes | `AFollowerReturnsToATightDisk`, `TheQuorumNeedsStripesOnOneTightDisk` | Yes |
| 4. A flood's log is slow to replay | At most 5 s beyond loading the snapshot | After a minute's flood, 10 million Events took 7 to 9 s beyond the load, in [three runs](#the-replay). The script wants 5 s in all, and fails | `ABulkReplicaShortensALongReplayUnasked`, which adds to the applier's clock | **Only to about 4 million keys in a group** |
| 5. A machine with a lease router vanishes | The manual's layout is safe, and `kube-flags` refuses the other | The old script no longer applies, since it gets no flags. With the apiserver's own routers, the lease leader's machine vanished: none of 1,497 renewals failed, and the slowest took 168 ms. Without an apiserver, no write failed either, and probes missed for 2.6 to 3.6 s | `MachinesDieOneAfterAnotherAndAreReplaced`, which needs 99.9% of lease writes | Yes |
| 5. A machine with a gateway vanishes | A tested file for HAProxy, and the kubelet's settings | Not played again | `Gateway/VanishesBehindHAProxy`, with only six nodes that renew without a pause. No test has a real kubelet read its file | Yes: [12 s](haproxy-before-the-gateways.md), where it was 45 |
| 6. A lease p99 over 200 ms in `Promise/NoQuorum` | Explain it | Not played again. [The cause was a tight disk's snapshots](bugs/snapshots-meet-a-disks-limit-at-full-speed.md), by the failed runs' logs | `Promise/NoQuorum` | Yes |
| 6. Leadership circles on starved machines | Stop it | Not played again | [Two simulations](bugs/starved-leaders-hand-over-in-circles.md). No test starves real processes | Yes. But **leaders [circled on full links](where-the-time-goes.md#120000-nodes-beside-it),** 25 times in two minutes |
| 6. A hung webhook costs other nodes their statuses | Spare them | Not played again | `RenewalsOutlastAnotherShard/HungWebhook` | Yes, [up to seven new hangs a second](bugs/a-few-nodes-hung-statuses-stop-all.md) for each apiserver |

My first try at the second row ran the first `keyspace vouch` that `status` printed. That is the catalog's hint, which has no flags, and so refuses. The whole command comes five lines later.

Only shutdowns had been tested under load, so `MachinesReturnWithoutTheLastToStop` now has a power cut too. The test declares eight cores. **On two busy ones it failed 5 of 20 runs:** three times in an old round, and twice in the new one.
Each time every group had a leader, and no Event was stored within 15 s, [as it has been on starved cores before](bugs/an-orderly-shutdown-ended-in-an-outage.md). Its limit is unchanged. On eight quiet cores it passed 8 of 8.

## The replay

These runs are of 50c3e130, on a quiet machine of 32 cores. One group of three replicas took about 170,000 new Events a second, and then all its machines were cut, and their files dropped from the cache.
Each row is one run, and a range is over its replicas. The cut came at the flood's end, which need not be the worst moment. Leases were back within 0.4 s in all.

| Flood, s | Millions of keys | Last save, s | Loading the snapshot, s | From then until an Event was stored, s | In all, s | **In all, less the load** |
|--:|--:|---|---|---|--:|---|
| 10 | 1.6 | None | 0 | 3.1 to 3.2 | 4.1 | 4.1 |
| 15 | 2.4 | 2.0 to 2.6 | 0.9 to 1.2 | 1.5 to 2.0 | 4.3 | 3.1 to 3.4 |
| 25 | 4.0 | 2.5 to 4.1 | 1.1 to 1.7 | 3.7 to 4.2 | 6.8 | **5.1 to 5.7** |
| 60 | 10.3 | 7.8 to 10.7 | 3.5 to 4.0 | 4.7 to 6.3 | 11.0 | **7.0 to 7.5** |
| 60 | 10.5 | 8.4 to 10.6 | 3.3 to 4.4 | 5.2 to 7.1 | 12.1 | **7.7 to 8.8** |
| 60 | 10.0 | 6.6 to 9.9 | 3.2 to 3.8 | 6.0 to 7.5 | 12.3 | **8.5 to 9.1** |

The last column also has the 1 to 2.5 s that pass before the load begins, in which processes start and logs are read. **So the aim holds to about 4 million keys in a group, and is missed at 10 million.**
A replica saves once its applier has run for 3 s, or for as long as its last save took, and a save takes 1.3 s for each million keys. The replay therefore grows with the keys. No full budget was played.
Stripes divide the keys, and `plan` gives Events stripes from five stores on. [Snapshots of only the changes](bounding-a-floods-replay.md#the-second-try) would bound it at any size.

## The README's outages

Does one ordinary fault cause any, in the manual's layout?

| Entry | It takes |
|---|---|
| Shards stay down after a power cut | A cut and a dead machine, which often come together, and the answer "no" to `plan`. No rule can tell that from a disk that was rolled back |
| A new shard stays down; a restore after a switch of stripes, or after two forgotten splits | A disk that is rolled back, or the loss of most disks |
| kube-apiserver panics; `kube-flags --force`; steps 6 and 7 | Leaving out a step of the manual |
| Healing gives a router a new address | Routers away from the apiservers. Those beside one never move |
| Serializable lists get `no leader` | Two groups that fail |
| clientv3 hangs | No fault of ours: it does so with etcd too |
| **An import or export dies** | **One machine, but in the seconds of a cutover,** which an operator attends. An import's fence is in etcd, where nothing of ours runs. The manual has a standby command |
| **A Revoke across shards** | **One fault, during that call.** Kubernetes revokes no lease |
| **116 nodes were marked when 60,000 reconnected** | **One fault may do it,** such as the loss of the load balancer's machine. 113 of them were on two starved machines of the drill's, and one cause has been fixed since. [A second run](where-the-time-goes.md#tenth-run-do-all-nodes-reconnect-unmarked) then marked 8 |

So the README still lists three outages that one fault can cause. Only the last concerns a running Kubernetes cluster.

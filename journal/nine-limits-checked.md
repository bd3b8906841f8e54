# Nine bugs that were said to be beyond any store

**Problem.** The README listed nine losses, wrong answers and open doors, each with a proof that no fix exists. A proof that is wrong hides a bug in the manual for good.
So a model that had written none of them read each with its test, and looked for a fix that closes the whole entry. Eight proofs hold, and those entries are now limits in the manual. One does not.

## The one that does not hold

[An etcd that is started again after an import](bugs/etcd-answers-after-an-import.md) serves old keys. The proof says that a serializable get depends only on the keys and on Auth.
Its trials were all made on an etcd that kept running. But an etcd that starts opens its client port only once it has committed an entry, so it also depends on the members, which the API can change.

Tried once each on etcd 3.7.4, with `etcdctl`:

| Change | While it runs on | After a restart | The way back |
|---|---|---|---|
| One member: add a voter that does not exist | Serves only serializable gets. `alarm disarm` times out | Both kinds of get time out | `--force-new-cluster` served the old key |
| Three members: give each a peer URL where nothing listens | Served both kinds of get, and `alarm disarm`, 3 s later | Both kinds of get time out | The same |

So an import could make that change just before it asks for etcd to be stopped. The price is in the call-off. Today the command, or its stand-by, lifts the fence, and the operator starts the members that were stopped.
With the change, a lone member, or a cluster of which most have stopped, serves again only after `--force-new-cluster`. An import that is killed then leaves neither store serving, where the bug needs somebody to start a retired etcd.
That is a trade, and no impossibility. [Every order of the steps has that price](an-import-leaves-etcd-able-to-start.md), so it was not made.

## The eight that hold

| Entry | Fixes looked for | Why they fail |
|---|---|---|
| [`recover` overlooks a silent machine](bugs/recover-overlooks-an-added-machine.md) | Tell every machine before one is added. Keep the list of machines outside the cluster | The survivor was off for the whole change, and a dead machine must be replaceable. The operator's file is that list, and is heard already |
| [A settled write lands after `recover`](bugs/recover-runs-a-settled-write.md) | Drop the log's unsure end, since the operator has accepted loss. Have routers save their reads' revisions | The first loses acknowledged writes that a disk still has. The second adds a witness that can be lost too, and a sync to each read |
| [A replica that differs serves](bugs/a-differing-replica-serves.md) | Compare more often. Checksum the dictionaries and the index's inner nodes | Both shorten the time or the list of causes. A flip before the checksum, or in the router's one copy of the answer, passes them all |
| [A late write behind `grpc-proxy`](bugs/a-late-write-behind-the-proxy.md) | Learn the caller's deadline, or ask the caller | The proxy's `Put` is one call of its own client, with a timeout that counts from the request's arrival, and sends the caller nothing before the answer |
| [A refused watch is told "compacted"](bugs/a-silent-watch-behind-the-proxy.md) | See below | |
| [A restore issues lower revisions](bugs/restore-with-a-slow-clock.md) | Begin at a very high or a random epoch | The earlier restore followed the same rule, so it may have begun as high |
| [Old machines go on as a cluster](bugs/old-machines-take-over-a-restore.md) | Ask the operator, or an outside witness, at each cold start | The cluster would no longer return from a power cut by itself. Machines that were only cut off never start again at all |
| [A cut-off gateway passes new rules](bugs/a-partition-passes-for-an-outage-of-the-rules.md) | Forward or refuse while the rules are unconfirmed | Its apiservers store the same writes. To refuse them kills every node in an outage of the default shard |

The refused watch took longest, since the proxy of 3.7.4 seemed to offer three ways out:

- It passes on a response that is both created and canceled. But its own clientv3 hands that over only if it has a valid ID and no reason, and the caller's clientv3 then takes it for a watch that works.
- Before each watch it counts the range, and does pass on that call's error. But it does not count when it resumes a watch, nor when a rule or a split ends one that runs.
- It watches `__lostleader`, which would mark its connection. But with several routers only one gets that watch.

The look-alike can be clientv3 itself with other interceptors, so whatever ends the proxy's watch as compacted ends that one too.

## The tests

Each expected failure became a test of the documented limit, with the same steps. As before, it fails if the outcome changes.

| Was | Is |
|---|---|
| `TestRecoverNoticesAnAddedMachineThatLeftNoTrace` | `TestRecoverWarnsOfButOverlooksAnAddedMachineThatLeftNoTrace` |
| `TestRecoverRunsNoWriteThatAReadHasSettled` | `TestRecoverRunsAndNamesAWriteThatOnlyLostReplicasKnewToBeSettled` |
| `TestASettledWriteStaysOutThoughEverySurvivorMissedTheRead` | `TestASettledWriteStaysOutUnlessEverySurvivorMissedTheRead` |
| `TestAReplicaThatDiffersAnswersNoClient` | `TestAReplicaThatDiffersServesUntilItIsCompared` |
| `TestAReadSettlesAPutThatWasGivenUpBeforeTheProxy` | `TestAReadSettlesAPutAtARouterButNotBehindTheProxy` |
| `TestARefusedWatchOfPlainGRPCIsNotToldCompacted` | `TestARefusedWatchOfPlainGRPCIsToldCompactedOnlyWithTheProxysOptions` |
| `TestARestoreWithAClockThatIsBehind` | The same name |
| `TestMachinesThatARestoreNeverReaches` | `TestMachinesThatARestoreNeverReachesGoOnAsACluster` |
| `TestAWebhookThatIsAddedBeyondAPartitionStopsDirectWrites` | `TestAWebhookThatIsAddedBeyondAPartitionCountsOnlyOnceThatHeals` |

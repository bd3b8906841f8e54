# The journal

Each file records one decision: the problem, the options with their numbers, and what failed. A file is true of the day on which it was written,
and [the manual](../README.md#manual) is true of today. [bugs/](bugs) has a file for each bug, and [trials/](trials) the code that was not kept.

These bugs' files also hold a key decision, or a proof that no fix keeps every promise:

- [a-lease-outlives-an-unlisted-part](bugs/a-lease-outlives-an-unlisted-part.md): A lease whose part may be forgotten is not renewed.
- [a-recovered-ordering-group-forgets-an-expiry](bugs/a-recovered-ordering-group-forgets-an-expiry.md): A part that its holder has lost is made again, since its lease may live.
- [keep-alives-wait-for-every-shard-after-a-restore](bugs/keep-alives-wait-for-every-shard-after-a-restore.md): Only a silent shard knows whether a lease's keys there have expired.
- [revoked-keys-outlast-later-writes](bugs/revoked-keys-outlast-later-writes.md): A Revoke has its revision in a stripe only if a replica there keeps up.
- [a-revoke-stopped-watches-beside-a-survivor](bugs/a-revoke-stopped-watches-beside-a-survivor.md): The ordering group tells a new router whether a stripe's survivor was left behind.
- [a-partition-passes-for-an-outage-of-the-rules](bugs/a-partition-passes-for-an-outage-of-the-rules.md): A gateway that is cut off goes by its apiservers' last rules.
- [recover-gives-a-mutex-two-holders](bugs/recover-gives-a-mutex-two-holders.md): An election skips no revisions.
- [a-starved-gateway-blames-its-apiservers](bugs/a-starved-gateway-blames-its-apiservers.md): The gateway times its apiservers by a clock that slows when it is starved.

## The job, and how it is measured

- [the-job-and-its-number](the-job-and-its-number.md): The headline is events stored and delivered a second, and counts only inside the lease gate.
- [drill](drill.md): The drill has a cheap generator of its own, and checks every answer.
- [the-calls-that-kubernetes-makes](the-calls-that-kubernetes-makes.md): The drill sends gets as kube-apiserver does, and the headline falls.
- [the-rig](the-rig.md): Six machines are made of one, from network namespaces.
- [one-of-each-load](one-of-each-load.md): Each piece of a load is written once.
- [timing-every-call](timing-every-call.md): Every call is timed beside etcd, and the worst ratio is fixed first.
- [under-a-real-apiserver](under-a-real-apiserver.md): A real kube-apiserver showed what the store's own tests had not.
- [a-drill-of-kubelets](a-drill-of-kubelets.md): A second drill reports what client-go nodes see through a real control plane.
- [nodes-with-pods](nodes-with-pods.md): The drill's nodes got pods, and were compared with a real kubelet.
- [nodes-with-pods-timed](nodes-with-pods-timed.md): f84e26c8, split etcd and the newer gateway carried nodes with pods.
- [what-the-drills-nodes-cost](what-the-drills-nodes-cost.md): Late timers save the drill's nodes a quarter of their CPU.
- [calling-as-an-apiserver](calling-as-an-apiserver.md): The store's drill got clientv3, an apiserver's bounds, and packet loss.
- [where-six-cores-go](where-six-cores-go.md): Under stock clients the flood gets a third of the drill's figure, since Leases and pods take the cores.
- [where-the-time-goes](where-the-time-goes.md): 60,000 nodes with 3 million watches on 56 machines, and what each kind of machine did or waited for.

## The gateway

- [gateway-identity](gateway-identity.md): Certificates become front-proxy headers, and tokens pass untouched.
- [gateway-seats](gateway-seats.md): Events get as many seats as the apiservers' delays allow.
- [gateway-refusals](gateway-refusals.md): A flood is refused on the goroutine that reads it.
- [gateway-statuses](gateway-statuses.md): Nodes' writes of statuses have a gate of their own.
- [gateway-faults](gateway-faults.md): A request goes to the apiserver that owes the fewest answers.
- [the-largest-cluster](the-largest-cluster.md): The whole target ran on 15 stores, with every apiserver watching every drill.
- [kubelets-on-separate-machines](kubelets-on-separate-machines.md): 60,000 nodes stored the whole flood through twelve gateways, and the drill's own watcher of their Leases fell behind.
- [a-storm-of-registrations](a-storm-of-registrations.md): The apiserver's cache of Leases blinded the controller manager, so the store now serves those watches.
- [gateway-direct](gateway-direct.md): The gateway writes to the store while it has fresh evidence that an apiserver would.
- [checking-the-operators-word](checking-the-operators-word.md): The gateway tests its audit policy and order of authorizers against each apiserver's counters.
- [gateway-loops](gateway-loops.md): A few loops serve all nodes, and take the whole flood.
- [gateway-rhythm](gateway-rhythm.md): A node's socket is read first when its renewal is due.
- [what-clients-send](what-clients-send.md): Tokens, reads of Leases and more shapes are served directly, and a real kubelet was run.
- [describing-in-a-flood](describing-in-a-flood.md): The gateway tells an apiserver where one object's Events are.
- [the-same-object](the-same-object.md): The gateway makes the apiserver's bytes for kubelets' plain writes, and declines the rest.
- [auditing-direct-writes](auditing-direct-writes.md): The gateway writes an apiserver's records, and never forwards a write that it has begun to log.
- [encrypting-direct-writes](encrypting-direct-writes.md): The gateway uses only a key that the apiservers are seen to write with.
- [renewals-without-apiservers](renewals-without-apiservers.md): Rules come from the store, and settings outlast an apiserver's silence.
- [the-cost-of-the-gateways-checks](the-cost-of-the-gateways-checks.md): They cost an apiserver a fifth as much, where the aim was a tenth.
- [a-full-gateway](a-full-gateway.md): A watch counts as what it costs, and gateways send their excess to each other.
- [crashing-pods-statuses](crashing-pods-statuses.md): A crash loop's repeats are refused at once while other statuses wait.
- [lists-by-cost](lists-by-cost.md): Wide reads take turns, by what their like have cost and by who asks.
- [statuses-by-workload](statuses-by-workload.md): A workload that floods gets a few seats for its pods' statuses, and the rest are refused.
- [where-a-rollout-waits](where-a-rollout-waits.md): Late statuses, unrelated Deployments and the undo are divided by what they wait for. Shorter holds were not kept.
- [served-watches](served-watches.md): A watch is relayed and then taken over, so no right is remembered.
- [gets-and-culprits](gets-and-culprits.md): Gets take turns, wide reads keep to a gateway's own apiservers, and two commands name and cap a user.
- [storms-of-every-shape](storms-of-every-shape.md): Seven storms of reads ran beside split etcd, and gets got a rate.
- [pods-through-the-gateway](pods-through-the-gateway.md): The Service's endpoint is stored once, and no gateway keeps it.
- [an-apiserver-for-the-control-plane](an-apiserver-for-the-control-plane.md): Reserved apiservers and slots, and what direct writes must know of them.
- [resumed-watches](resumed-watches.md): The gateway continues a watch at another apiserver, unseen by its caller.
- [reconnecting-nodes](reconnecting-nodes.md): A node's return costs 50 handshakes, and still no right is remembered.
- [arriving-nodes](arriving-nodes.md): The gate for arrivals starved new nodes, so it has ranks.
- [reads-beside-an-apiserver](reads-beside-an-apiserver.md): How served and resumed reads are compared with an apiserver's.
- [routers-beside-the-gateways](routers-beside-the-gateways.md): A gateway prefers the routers on its own machine.
- [renewals-first-on-the-link](renewals-first-on-the-link.md): Events, lists and fan-out share one window, and answers are held, not refused.
- [packets-to-nodes](packets-to-nodes.md): The packets and bytes of an Event, a renewal and a status are counted, and shared watches are gzipped.
- [upgrades-of-kubernetes](upgrades-of-kubernetes.md): Which releases pass, the probe as a node, and the newest libraries in CI.
- [haproxy-before-the-gateways](haproxy-before-the-gateways.md): When the load balancer drains, and when it resets.
- [sharing-work-among-gateways](sharing-work-among-gateways.md): Nodes leave a gateway whose link or cores stay full. The first form was too eager at full size.
- [an-apiserver-that-lags](an-apiserver-that-lags.md): Gateways leave a ready apiserver whose cache is behind.
- [statuses-wait-for-the-caches](statuses-wait-for-the-caches.md): No undo ended at full size, since statuses outran the apiservers' caches.
- [cheaper-events](cheaper-events.md): A direct Event and a round of fan-out cost the gateway less.
- [when-findings-end](when-findings-end.md): One clock ends every finding about an apiserver 30 s after its last passed test.

## etcd's API

- [etcd-api](etcd-api.md): The store speaks etcd v3, and only routers pay for gRPC.
- [grpc-on-frames](grpc-on-frames.md): Routers serve gRPC straight from HTTP/2 frames.
- [the-unified-port](the-unified-port.md): One port serves shards that share no order.
- [whole-answers](whole-answers.md): A port answers for every key that a call covers, or refuses.
- [the-rest-of-the-client-port](the-rest-of-the-client-port.md): The client port also serves etcd's probes, proxy and other services.
- [exactly-once-and-settled-writes](exactly-once-and-settled-writes.md): A write runs once, and a read settles one that timed out.
- [session-outcomes](session-outcomes.md): A write's outcome is remembered in 32 bytes.
- [shard-clock-and-expiry](shard-clock-and-expiry.md): TTL leases expire by a clock in the log.
- [ending-copied-leases](ending-copied-leases.md): Each shard ended its copies of other shards' leases.
- [timing-leases-in-parts](timing-leases-in-parts.md): Each shard times its own part of another shard's lease.
- [revoking-in-every-shard](revoking-in-every-shard.md): A Revoke is decided once, and the shards finish it.
- [sealing-a-restricted-revoke](sealing-a-restricted-revoke.md): A restricted client's Revoke holds back puts while its keys are checked.
- [large-reads](large-reads.md): Lists are fetched in pages, within a bound on memory.
- [assumptions](assumptions.md): These behaviours of others' code carry our promises.
- [leases-across-a-recovery](leases-across-a-recovery.md): No TTL lease is renewed across a restore or recovery.
- [one-revision-for-a-leases-end](one-revision-for-a-leases-end.md): Watches wait for a stripe, so that a lease's end has one revision.
- [vouching-for-a-lease](vouching-for-a-lease.md): Locks, elections and exports ask every shard about a lease, which needed no new cluster version.

## Watches

- [watches](watches.md): Routers serve watches, and a watcher is a position in one feed.
- [feeding-a-flood-across-machines](feeding-a-flood-across-machines.md): A flood reaches its watcher across machines.
- [a-late-feed](a-late-feed.md): Quiet watchers do not wait for a feed that a flood has made late.
- [the-bytes-of-watches](the-bytes-of-watches.md): Which replica feeds a router decides whose link fills.
- [values-that-a-router-holds](values-that-a-router-holds.md): Feeds and gets leave out what the router has, and a replica works on a change once.
- [a-watcher-that-begins-behind](a-watcher-that-begins-behind.md): History waits for a watcher that is catching up, or else the feed leaves its range out.
- [catching-up-after-a-long-list](catching-up-after-a-long-list.md): Catch-up reads ahead with held values and edits, and a list's next page is read early.
- [a-watch-that-cannot-catch-up](a-watch-that-cannot-catch-up.md): Late pod watches were bound by round trips and one TLS connection, and not by the merge.
- [the-first-second-of-a-job](the-first-second-of-a-job.md): Values from before the dictionary, and reads that were thrown away, filled the links as a job began.
- [what-delivery-costs](what-delivery-costs.md): Sending to watchers is at twice its floor, most of which is the cipher.
- [room-for-narrow-watchers](room-for-narrow-watchers.md): Narrow watchers keep room on a full link.
- [who-writes-a-watchers-socket](who-writes-a-watchers-socket.md): A watcher's socket is written with fewer wake-ups.
- [one-large-revision](one-large-revision.md): Large changes must not hold up the watch of all leases.

## Overload

- [fair-queuing-and-shedding](fair-queuing-and-shedding.md): Routers queue fairly, and refuse the flows that ask for most.
- [the-leaders-window](the-leaders-window.md): A window bounded what a leader held. **Replaced** by [credit](credit.md).
- [credit](credit.md): A leader gives routers credit for what it delivers.
- [credit-near-capacity](credit-near-capacity.md): A bulk shard has twice the credit until its routers refuse most writes.
- [refusing-without-the-lock](refusing-without-the-lock.md): A refusal does not take the queue's lock.
- [retry-storms](retry-storms.md): Clients that retry at once must not delay quiet ones.
- [refusing-a-flood-of-updates](refusing-a-flood-of-updates.md): A flood is refused at its gets, and thinned while a router reads it late.
- [screening-a-flood](screening-a-flood.md): A flood's excess is refused before it becomes a call.
- [a-window-for-a-flood](a-window-for-a-flood.md): On full cores a flood may have few calls under way, which halves the waits and costs no throughput.
- [regular-keys](regular-keys.md): Nodes' renewals are told from a flood that looks like them.
- [renewals-of-256000-nodes](renewals-of-256000-nodes.md): Regular keys get more than an equal share, and their credit grows to suit a slow disk.
- [one-account](one-account.md): One account has all that a request costs.
- [a-second-search-for-loads](a-second-search-for-loads.md): Each call was tried in bulk beside renewals.
- [the-end-of-the-budget](the-end-of-the-budget.md): The last of a shard's budget is for quiet tenants.

## Sharing machines

- [a-process-per-replica](a-process-per-replica.md): Each replica and router is a process.
- [sharing-a-machine](sharing-a-machine.md): Cores and memory are shared out by class, without root.
- [a-router-among-stripes](a-router-among-stripes.md): A router runs ahead of stripes that outnumber the cores, so that it can refuse.
- [pacing-bulk-writes](pacing-bulk-writes.md): Bulk writes slowed down only if that helped. **Replaced** by [telling-a-full-disk-from-a-stall](telling-a-full-disk-from-a-stall.md).
- [telling-a-full-disk-from-a-stall](telling-a-full-disk-from-a-stall.md): Trials told a disk's limit from a stall. **Replaced** by [one-bucket-for-the-disk](one-bucket-for-the-disk.md).
- [one-bucket-for-the-disk](one-bucket-for-the-disk.md): One token bucket and one estimator pace a disk.
- [keeping-the-network-queue-short](keeping-the-network-queue-short.md): Busy sockets are paced, to keep the network's queue short.
- [pods-on-full-links](pods-on-full-links.md): A flood gives way to pods, and feeds keep off a leader whose link is full.
- [sharing-full-links](sharing-full-links.md): Relays and feeds go where there is room, and a flood gives way when another shard falls behind.
- [what-each-isolation-mechanism-buys](what-each-isolation-mechanism-buys.md): Each mechanism was taken out, and its loss measured.

## Replication and failures

- [simulation](simulation.md): A deterministic simulation runs the real code.
- [log-format](log-format.md): Every sector of the log stands alone.
- [distrusting-restarted-disks](distrusting-restarted-disks.md): A restarted disk does not vote until it is proven.
- [a-verdict-in-the-log](a-verdict-in-the-log.md): A replica that differs, and that no majority backs, serves nothing.
- [the-group-keeps-each-logs-mileage](the-group-keeps-each-logs-mileage.md): Peers remember how far each log has come, and overrule a machine that vouches for an older one.
- [sealing-a-disk](sealing-a-disk.md): A clean stop seals a disk, so a reboot does not need every machine.
- [vouching-for-a-whole-site](vouching-for-a-whole-site.md): One command, or one setting, brings a site back from a power cut.
- [one-name-for-each-history](one-name-for-each-history.md): Each lineage has a name, and only a majority overrules one.
- [failover-and-stalled-leaders](failover-and-stalled-leaders.md): Elections run on our own timers, and leaders are judged against their followers.
- [a-roll-call](a-roll-call.md): Silence alone does not show that a router is cut off.
- [two-failovers-a-minute](two-failovers-a-minute.md): Two failovers must fit in one minute's p99.
- [sick-machines](sick-machines.md): A slow machine gives up leadership.
- [leaders-leave-slow-machines](leaders-leave-slow-machines.md): Leadership compares machines by the load that would not follow it.
- [leaving-a-bad-router](leaving-a-bad-router.md): A frozen router is ended, and one that is cut off sends its clients away.
- [renewals-through-four-faults](renewals-through-four-faults.md): A real control plane in a flood lost no node to a bad router, a vanished machine, a lost stripe or a late follower.
- [routers-beside-the-apiservers](routers-beside-the-apiservers.md): Each apiserver has routers of its own, so no machine's death strands its connections.
- [braking-for-a-slow-follower](braking-for-a-slow-follower.md): A bulk leader slows down for followers that cannot keep up.
- [a-follower-that-was-away](a-follower-that-was-away.md): Every replica keeps the log that an absent follower has missed, while it is smaller than a snapshot.
- [leaping-over-a-gap](leaping-over-a-gap.md): A follower that the quorum needs takes new entries first, and fetches what it missed afterwards.
- [five-minutes-of-history](five-minutes-of-history.md): History takes spare memory for five minutes, except in a flood.
- [history-on-a-small-disk](history-on-a-small-disk.md): A tight disk keeps the history that it can afford, and says why it cuts the rest.
- [history-that-is-not-saved](history-that-is-not-saved.md): What a shard compacts for its disk stays in memory, so long lists and late watchers go on.
- [a-floods-history-stays-in-memory](a-floods-history-stays-in-memory.md): A flood's snapshots leave most history out, and a replay is reckoned by CPU time.
- [log-kept-for-a-slow-follower](log-kept-for-a-slow-follower.md): A leader keeps log for a follower that is behind.
- [coming-back-from-a-power-cut](coming-back-from-a-power-cut.md): A full cluster restarts in seconds.
- [bounding-a-floods-replay](bounding-a-floods-replay.md): Whole snapshots bound a flood's replay at 5 s of work, up to a few million keys in a group.
- [a-way-back-for-every-follower](a-way-back-for-every-follower.md): A follower on a short disk gets back in by itself, in the end by deleting its files.
- [a-digest-of-history](a-digest-of-history.md): A follower tells its leader a sum of each stretch of history.

## Speed

- [carrying-the-whole-flood](carrying-the-whole-flood.md): The store went from 7,000 to 150,000 events a second.
- [state-layout](state-layout.md): Keys are kept out of the collector's sight.
- [encode-once](encode-once.md): A value is packed once, in the router.
- [sweeping-dictionaries](sweeping-dictionaries.md): Each replica trims its own dictionaries, at one place in the log.
- [when-values-stop-packing](when-values-stop-packing.md): Encrypting a shard's values may take it past its budget, within a bound.
- [relaying-the-log](relaying-the-log.md): One follower passes the log on to the other.
- [fewer-commits](fewer-commits.md): Writes are gathered into fewer commits, with fewer wake-ups.
- [threads-that-follow-the-load](threads-that-follow-the-load.md): A process runs on as few threads as its load needs.
- [what-a-renewal-costs](what-a-renewal-costs.md): Renewals gather for up to 3 ms, and replicas have loose timers. `io_uring` and a late third replica were not kept.
- [a-floods-log-past-the-cache](a-floods-log-past-the-cache.md): Large writes of a bulk log go straight to the disk.
- [cheap-gets](cheap-gets.md): Gets go in batches, and their rounds ride commits.
- [what-a-get-settles](what-a-get-settles.md): A narrower promise made gets no quicker, so any read still settles every write.
- [lean-snapshots](lean-snapshots.md): Snapshots leave history out.
- [taking-work-off-the-apply-loop](taking-work-off-the-apply-loop.md): The apply loop does only what must be serial.
- [waiting-less-for-memory](waiting-less-for-memory.md): Apply waits less for memory.
- [what-a-router-spends](what-a-router-spends.md): Routers answer in batches and prefetch, and what remains is packing, sockets and the cipher.
- [polling-a-flood](polling-a-flood.md): A router reads a flood once a millisecond, and pings its clients for each round of reads.
- [a-ping-with-the-answer](a-ping-with-the-answer.md): The ping that a swap needs leaves with its get's answer, and callers that wait are seldom polled.
- [where-a-flood-waits](where-a-flood-waits.md): A flood waits for cores at each step, and the one placement that sped it up broke the lease gate.
- [a-full-link-at-the-leader](a-full-link-at-the-leader.md): Flat out, the leader's link is the limit, and it had made the relay stop.
- [one-shard-flat-out](one-shard-flat-out.md): One shard was held at its peak.
- [gets-by-key](gets-by-key.md): A get settles only its key, so that it waits for no other client.
- [lists-beside-a-late-router](lists-beside-a-late-router.md): A list shuts a late router out, and does not wait for it.
- [a-resources-prefix](a-resources-prefix.md): The ordering group answers the get with which Kubernetes 1.38 begins each GET.
- [pushing-changes](pushing-changes.md): Stripes and the ordering group push to routers, and polling was not what made pods late.
- [revisions-with-no-event](revisions-with-no-event.md): Caches hear at once of a revision that a failed write has taken.
- [gathering-ordinary-loads](gathering-ordinary-loads.md): Ordinary loads committed each write by itself.
- [small-reads-beside-wide-ones](small-reads-beside-wide-ones.md): A lookup waited behind wide lists in two places.
- [swaps-on-a-full-link](swaps-on-a-full-link.md): A full link was taken for a slow disk, and the credit grew.
- [the-last-packet-of-a-call](the-last-packet-of-a-call.md): While packets are being lost, a ping follows a lone write.
- [a-get-and-its-swap-at-two-routers](a-get-and-its-swap-at-two-routers.md): Nearly every stock swap crossed the network twice, so a machine's routers share their gets' stamps.
- [five-waits-timed](five-waits-timed.md): Five loads in which one client could delay another were timed on a quiet machine.
- [lists-across-round-trips](lists-across-round-trips.md): A page of 10,000 pods takes four round trips to its stripes, and not eleven.
- [huge-pages-for-the-heap](huge-pages-for-the-heap.md): Busy processes move their heaps onto huge pages, for 1 to 3% of a flood's CPU.
- [the-floods-remaining-bottlenecks](the-floods-remaining-bottlenecks.md): The rollout, plain and encrypted, is divided by stage and by link.
- [a-renewal-across-machines](a-renewal-across-machines.md): A renewal's time is divided by stage, and most of it is the network.
- [timing-4ad84376](timing-4ad84376.md): A round of fixes cost the main job nothing that three runs could show.

## Scale

- [scale-out](scale-out.md): Nothing may grow with the square of the cluster.
- [stripes](stripes.md): Stripes spread one shard over many Raft groups, in one order.
- [permits-and-the-floor](permits-and-the-floor.md): A get on stripes asks the ordering group, and still settles every timed-out write.
- [what-width-costs](what-width-costs.md): Stripes gather longer and divide their queues, so that cost follows work.
- [a-leader-far-from-its-peers](a-leader-far-from-its-peers.md): Replicas compare their round trips to a quorum.
- [packets-for-each-pair](packets-for-each-pair.md): Routers keep a pace and hang up on followers, since small machines run out of packets first.
- [dozing-stripes](dozing-stripes.md): A stripe that nobody uses ticks five times more slowly.
- [waiting-only-when-short](waiting-only-when-short.md): Stripes wait for batches only while their machines are short of CPU.
- [leases-where-they-are-used](leases-where-they-are-used.md): A stripe forgets the TTL leases that its keys do not use, and one stripe keeps each.
- [ending-a-watch-that-waits-for-a-stripe](ending-a-watch-that-waits-for-a-stripe.md): After 30 s such a watch ends with "no leader".
- [listing-stripes](listing-stripes.md): A long list reads ahead in each stripe.
- [many-lists-at-once](many-lists-at-once.md): A pair of routers gets early pages, from all replicas. A copy in the router was not kept.
- [removing-partitions](removing-partitions.md): Stripes ended partitions.
- [full-size](full-size.md): Four million objects and storms of lists found these faults.

## Operating

- [supervising-processes](supervising-processes.md): A supervisor looks after processes that anyone may start.
- [stable-placement](stable-placement.md): Placement is computed, and stays put.
- [a-hundred-small-stores](a-hundred-small-stores.md): On small machines, a leader is limited by its packets to and from each router.
- [a-thousand-machines](a-thousand-machines.md): The rollout runs on a cluster of 1,000, and twenty dead machines heal in it.
- [the-default-plan](the-default-plan.md): Stripes and routers follow from the machines and nodes, and stripes stay in sets of machines.
- [a-cluster-version](a-cluster-version.md): Each build speaks two versions, and a group's log says which is in force.
- [changing-stripes](changing-stripes.md): New stripes mirror the keys and their history, and one entry switches to them.
- [the-catalog](the-catalog.md): Supervisors agree on one value by Paxos, and a pure controller carries out changes.
- [the-catalog-at-size](the-catalog-at-size.md): Files travel as patches, supervisors relay commands' questions, and restarts go in waves.
- [healing](healing.md): The controller replaces what has failed, on the word of two witnesses, and gives it back to a machine that returns.
- [a-snapshot-just-in-time](a-snapshot-just-in-time.md): A replica saves a snapshot before it restarts or sends one, since a flood's log is slow to replay.
- [an-upgrade-in-one-command](an-upgrade-in-one-command.md): Supervisors run their new program in their own place, and keep their processes.
- [waiting-once-for-the-dead](waiting-once-for-the-dead.md): A command waits once for a machine that hangs, and `status` goes by the first copy of the file.
- [commands-on-the-catalog](commands-on-the-catalog.md): A command commits one change and reports on it, and a dropped router ends itself.
- [recovering-beside-a-silent-machine](recovering-beside-a-silent-machine.md): A recovery beside a silent machine takes two commands.
- [members-that-are-never-reused](members-that-are-never-reused.md): A move adds a new member before it removes the old one.
- [changing-a-running-cluster](changing-a-running-cluster.md): Moves and restarts are commands that can be interrupted and repeated.
- [a-change-says-what-it-will-do](a-change-says-what-it-will-do.md): No change causes an outage unawares.
- [a-new-shard-later](a-new-shard-later.md): A prefix moves into a new shard while it serves.
- [an-old-map](an-old-map.md): A process with an old cluster file is refused.
- [rules-that-lapse](rules-that-lapse.md): A router that is cut off stops answering after 15 s, and a denial waits for that.
- [certificates-and-roles](certificates-and-roles.md): Roles are in certificates, which rotate without a restart.
- [moving-in-and-out](moving-in-and-out.md): Import and export need only a short freeze.
- [one-live-copier](one-live-copier.md): Split, import and export share one copier.
- [what-import-did-not-check](what-import-did-not-check.md): An import must distrust a lagging member.
- [continuous-backup](continuous-backup.md): An archive has full copies and each second's changes, in a chain that its names spell out.
- [who-is-slow](who-is-slow.md): A router logs the slowest request of each second and one of a random tenant, and only the ten heaviest tenants have metrics.
- [alerts-seen-to-fire](alerts-seen-to-fire.md): The alerts were evaluated by a real Prometheus.
- [the-on-call-view](the-on-call-view.md): `top` names the workload, the dashboard shows the gateways, and kubectl's long list of Events is refused with advice.
- [dropping-version-9](dropping-version-9.md): What went with it, and why a recovery takes the newest version.
- [the-first-steps-give-the-safe-layout](the-first-steps-give-the-safe-layout.md): `kube-flags` refuses distant routers, and `plan` asks about disks.
- [back-to-etcd-by-snapshot](back-to-etcd-by-snapshot.md): Only etcd's own file can keep a lock's revisions.
- [an-import-leaves-etcd-able-to-start](an-import-leaves-etcd-able-to-start.md): Every order that takes its quorum away has a window with no store and no call-off.

## Checks and reviews

- [independent-check](independent-check.md): The promises are checked against a record of calls.
- [checking-five-machines](checking-five-machines.md): That check ran on five machines, with stripes.
- [checking-separate-machines](checking-separate-machines.md): It ran on separate machines, with real power cuts.
- [checking-the-relay](checking-the-relay.md): It ran on the relay.
- [checking-the-redesigns](checking-the-redesigns.md): It ran on parts, members, upgrades and the gateway.
- [who-gets-in](who-gets-in.md): The gateway was read for what a caller could gain.
- [a-new-operator](a-new-operator.md): A cluster was set up, healed and restored by the manual alone.
- [checking-the-catalog-and-the-floor](checking-the-catalog-and-the-floor.md): It ran on the catalog, the floor and healing, with disks that lose unsynced writes.
- [checking-changes-of-stripes-and-leaps](checking-changes-of-stripes-and-leaps.md): It ran on changes of stripes, the archive, leaps and the gateway, and explains the one record that had not been clean.
- [checking-cutovers-and-followers](checking-cutovers-and-followers.md): It ran on a split's cutover, gets on followers and the release, and found that a command kept its hold when its machine lost power.
- [code-review](code-review.md): A write, a read and a watch event were followed through the code.
- [a-review-of-the-seams](a-review-of-the-seams.md): The code since 640632b was read for losses.
- [caveats-that-admitted-harm](caveats-that-admitted-harm.md): A documented limit is no fix.
- [one-name-each](one-name-each.md): Each word has one meaning.
- [the-parts-of-a-store](the-parts-of-a-store.md): The state is split into parts that reach only what they need.
- [the-parts-of-a-node](the-parts-of-a-node.md): So is consensus, and the simulation shows that no event moved.
- [tests-that-lost-lines](tests-that-lost-lines.md): Tests that lost lines were compared for strictness.
- [tests-changed-by-the-redesigns](tests-changed-by-the-redesigns.md): So were those that changed after 5fccd61.
- [tests-changed-since-22ef8551](tests-changed-since-22ef8551.md): So were the tests and promises that changed after 22ef8551.
- [the-manual-tried-afresh](the-manual-tried-afresh.md): A trial from the manual alone found that controllers must stop for a restore, and a dozen stumbles.
- [tests-on-two-cores](tests-on-two-cores.md): The tests were made to pass on two cores.
- [ci-on-a-machine-that-lacks-its-cores](ci-on-a-machine-that-lacks-its-cores.md): Two tests measured wrongly, and others were starved.
- [tests-that-fail-now-and-then](tests-that-fail-now-and-then.md): Most rare failures were races in the system, and each suite in CI now has cores of its own.
- [a-test-that-counted-a-repeated-put](a-test-that-counted-a-repeated-put.md): One test was wrong, and the store right.
- [a-suspected-wrong-proclaimed-value](a-suspected-wrong-proclaimed-value.md): One suspected wrong value was not reproduced.
- [failures-that-were-never-explained](failures-that-were-never-explained.md): Four stalls have no proven cause.
- [nine-limits-checked](nine-limits-checked.md): Eight bugs are beyond any store, and a ninth only looked so.
- [tests-changed-since-f84e26c8](tests-changed-since-f84e26c8.md): Each changed test was reviewed by someone who had not written it.
- [the-record-after-f84e26c8](the-record-after-f84e26c8.md): Each fix was tried independently, and calls were recorded under faults.
- [an-independent-try-at-the-gateway-and-lists](an-independent-try-at-the-gateway-and-lists.md): Calls were recorded under faults, and set-ups were made from the manual alone.
- [cores-for-each-test](cores-for-each-test.md): Each test that runs a cluster holds the cores that it needs.
- [the-outages-checked](the-outages-checked.md): Six kinds of outage were played on one build, and each of the README's was traced to its faults.
- [a-test-for-each-known-issue](a-test-for-each-known-issue.md): Most open bugs have a test that is expected to fail. This says which have none, and why.
- [the-final-check-after-f84e26c8](the-final-check-after-f84e26c8.md): Every earlier find was run again, calls were recorded under faults, and each release's files were opened.
- [suspected-wrong-answers-tried-again](suspected-wrong-answers-tried-again.md): Three alarms came back as their checkers' errors, and one did not come back.
- [tests-of-the-open-bugs](tests-of-the-open-bugs.md): An open bug's test shows its cause on a mock or a model, so that it shows every time.
- [what-ci-needs](what-ci-needs.md): CI takes 39 minutes and 14 GB, and the replica's tests have disks of their own.

## Earlier measurements

- [the-whole-rollout-before-and-after](the-whole-rollout-before-and-after.md): Two builds carried the whole rollout in turn.
- [three-stores-against-their-links](three-stores-against-their-links.md): Three stores ran against the limit of their links.
- [seventy-five-minutes-at-the-budget](seventy-five-minutes-at-the-budget.md): A shard ran for 75 minutes at its budget.
- [what-the-fixes-cost](what-the-fixes-cost.md): The fixes after 29af93a were timed together.
- [timing-a73b2fc1](timing-a73b2fc1.md): The fixes after 22ef8551 were timed together, on a host too busy to tell.
- [timing-c73c3d8c](timing-c73c3d8c.md): They were timed again with the later fixes, and cost a few percent of CPU.
- [timing-a2c29a8e](timing-a2c29a8e.md): These are all the timed runs of an earlier commit, the disturbed ones too.
- [timing-29497ab6](timing-29497ab6.md): These are all the runs behind most of the manual's figures.
- [timing-221207f6](timing-221207f6.md): It was timed in turn with f84e26c8 and the first version, and under faults with 1,000 nodes.
- [timing-fc4a5772](timing-fc4a5772.md): It costs more CPU than f84e26c8. The storms were timed again, and a rollout of 3,000 nodes missed its aims.
- [timing-bbf081b1](timing-bbf081b1.md): It carries as much as f84e26c8 for the same CPU, and answers sooner at the store. The first version and etcd took turns with them.
- [earlier-figures](earlier-figures.md): These figures left the manual.

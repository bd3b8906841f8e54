# The rig: six machines made of one, and a load that is drawn from a seed

## The problem

640632b carried the drill's flood on one machine, and a tenth to four fifths of it across machines with the rest of a cluster at work. Virtual machines
differ too much from hour to hour to tune on. We needed that setting in one command, quick enough to run after each change, and able to play an older
build and etcd with the same generator.

## Decisions

**A machine is a locked thread.** The usual way is a script with `ip netns add`, `taskset` and a trap. Named namespaces outlive a `kill -9`, need unique
names when several people run at once, and a supervisor's children go on serving when it is killed. Instead the command runs itself again as the first
process of new process, mount and network namespaces. Each machine is one of its threads, which has called `unshare` and `sched_setaffinity`, and whatever that
thread starts or dials inherits both. Nothing has a name outside. When the first process ends the kernel ends the rest, so there is no clean-up code to get wrong.

**One conductor, not a drill on each machine.** `--start-at` and `merge` already existed, but need a start time guessed far enough ahead, and give each
machine a tenant and a watcher of its own. A bad rollout is one tenant, and one watcher of all of it is what fills a link. So the conductor starts each part on
its machine. The price: the second client's ledger is not in the watcher's process. We considered a ledger in shared memory, which would not work on real machines,
and a digest of acknowledged revisions, which one timed-out write spoils. We count instead: the second writer checks the store's count of its keys, and the
watcher checks its own count against the store's at the revision it reached. A lost update of the second client's would pass that; the first client's would not.

**The store is started through its command line alone**, so any build works. We broke this once: waiting with the package's own `Status.Ready` stopped working
for old builds as soon as that read a new field. The rig now reads only the contract's fields, and a test holds it to that.

**Updates keep their object.** Each value used to be drawn afresh, so a previous value shared nothing with its successor, and a Lease always had 540 bytes.
The first would have hidden any gain from sending differences. The second hid that a full shard refuses a renewal that grows by a byte: with varying sizes, 640632b
stores 59 to 61% of renewals in the smallest form of `costly-lease-creates`. We first meant to derive an object's identity from its key, which needs no new field. A benchmark
that reuses one key would then have got values that pack to nothing, without anyone noticing. So identity is explicit, and the default is a new object.

**Start-up is 3 to 5 s** at full size. One pod a node in place of two, lists of keys only, and storing only the nodes that post during the run were chosen for that.
None changes what is sent during the flood, but the stores hold less than a real cluster's.

## 640632b on the rig

32 cores of an AMD EPYC with nothing else running, 15 s of flood, seeds 1, 2 and 3 in that order. No run had a wrong answer or a relist, and the lease gate held in all.

| | Stored/s | Write p99, ms | Quiet p99, ms | Lease p99, ms | Floor with a sync, ms | The design's load gave |
|---|---|---|---|---|---|---|
| 1 Gbit/s, events and leases | 146,095; 149,932; 149,943 | 283; 33; 25 | 89; 22; 21 | 10.2; 6.4; 7.0 | 6.5; 3.4; 4.7 | 108,000 to 150,000 |
| 1 Gbit/s, the whole rollout | 131,881; 78,527; 149,471 | 733; 399; 64 | 545; 231; 59 | 14.1; 8.5; 8.6 | 7.3; 6.3; 6.0 | 103,000 to 120,000 |
| The same, `--layout both` | 41,780; 37,454; 38,922 | 5,046 in all | 5,046 in all | 12.8; 11.8; 8.2 | 5.1; 6.2; 5.2 | 12,000 to 15,000 |
| 10 Gbit/s, `--layout stores` | 100,885; 68,921; 123,499 | 557; 440; 659 | 647; 319; 582 | 12.4; 12.9; 13.5 | 6.1 in all | 47,000 to 53,000 |

**The collapse is reproduced in kind, but not to the same depth.** With `--layout both`, one client's link was full (119 MB/s in), 328,000 to 360,000 events timed out, the refusals that
came had a p99 of 4.4 to 5 s, only 68 to 73% of the quiet tenant's events were stored, and the watchers of all pods fell 12 to 19 s behind. Meanwhile the event leader's machine had no full link or core.
We guessed that a longer run would sink to 12,000. It does not: at half size it is level from the fourth second to the twentieth.
The design's clients were four fifths busy and ours are about half, so its generator costs more, and probably its routers too. **Our load is the lighter one, and a target met
on it needs a margin.** `--client-cores` and `--pod-rate` make it heavier.
At half size with 3,500 pod writes a second (7,000 at full size) and three cores a client, one run with routers on the stores stored 22,679/s at a p99 of 1.9 s. Doubled, that is
about the design's figure. The same change left `--layout both` at 18,836/s, so we do not know what made the design's collapse deeper.

**Who leads what decides more than the seed does.** In the run that stored 78,527, one store led both events and pods and sent 114 MB/s, while the others sent 16 and 21. In the run that
stored 149,471, the three leaders were on three machines and a follower fed the watcher. In the third run with routers on the stores, the watcher got only 75,858 of the 123,499.

At half size, on a machine that others were using (75,000/s offered, 500 Mbit/s, seed 1, one run each): 640632b stored 38,498/s, `first-working` 30,238/s, and etcd 3.7.4 1,405/s with 26% of renewals.

## Rooflines

Unit costs are 640632b's, read from the runs above.

| Resource | Cost | Limit for the whole rollout | Nearest run |
|---|---|---|---|
| A store's link, 119 MB/s | An event: 330 bytes in each of two logs, 350 in the feed. Pods: about 46 MB/s in all. Leases: about 10 | One machine sends logs, feed and pods: **72,000/s** | 78,527, with some pod feeds elsewhere; its link was 96% full |
| | | It sends the logs and the feed: **118,000/s**. The logs alone: **180,000/s** | 149,943 with the logs alone; 78 to 87% full |
| | | All sending spread evenly: **298,000/s** | |
| A client's link | The feed, and 14 MB/s of pods | **300,000/s** to one watcher. With `--layout both`, a watcher of all pods on the other machine takes 66 MB/s, so two exceed the link | |
| The stores' cores, 12 | An event: 14 µs on the leader, 6.7 on a follower, 3.3 to feed. Leases 2.2 cores, pods 2.1 | Spread evenly: **245,000/s**. The leader's machine, if it leads nothing else: **215,000/s**; if it leads all: **120,000/s** | 149,471, with 9.1 cores busy |
| The same, with the routers | 19 µs more an event, and 2.7 cores for pods and leases | **97,000/s** | 69,000 to 123,000, with 3.0 to 3.7 of 4 busy. Batches grow under overload, so the costs fall |
| The clients' cores, 18 | An event: 19 µs in routers, 12 in the generator. Pods: 2.4 cores in routers, 2.4 in the generator | **425,000/s** | |
| Syncs | A sync added at most 1.9 ms to the probe's p99. Logs take about 190 MB/s from the one disk, which does 2.5 GB/s | A batch grows with the wait, so syncs set latency (a millisecond or two), not the rate | |
| Packets | A full link is 82,000 packets a second at an MTU of 1,500 | The rig passes 64 KB segments whole, so it does not show this cost. Machines without offloads will | |
| Memory | About 1.2 KB an event in each replica: 160 MB/s | Not a rate. The event budget of a 31 GiB store lasts about a minute | |

So at 1 Gbit/s the first limit is one machine's link, and it moves by a factor of four with who sends what. With routers on the stores it is the cores, and 150,000/s needs a third less CPU.

## The generator

In the whole rollout it takes 1.9 to 2.5 cores of each client's nine, and its own lateness has a p99 of 3 to 5 ms (9 to 13 with `--layout both`). At ten times the flood it is the limit:
5.6 µs a request, which with the router's share fills a client's cores, and lateness of 200 ms was then most of a refusal p99 of 246. The profile is flat, with no function above 6%, so we left it.
A tenfold overload of a link or of the stores' cores is made by shrinking them.

## Costly clients

The loads are rows of one table, played through gRPC's stock client, since what matters is the request and not its rate. Three first attempts did not reproduce what had been seen:

- Unread watches that all began at once, from one revision, shared their pages, and the router stayed small. Begun one after another, over more history than a router keeps, each pins its own.
- Unread lists on one connection to each router, beside a list of 1 MB, harmed nobody. On eight connections, beside one of 2.5 MB, 23% of the other tenant's lists were refused at full size.
- Once budgets counted packed bytes, the loads that fill a shard no longer did, and their test failed because nobody was refused. They now write random bytes, and at least 2.5 budgets of them.

CI plays each for 3 s at a twentieth of the size, and checks outcomes only. In that form 640632b fails `lease-creates`, `lease-namespaces`, `lease-rewrites`, `history`, `empty-leases`, `pods` and
`unread-watches`. The other seven harm only latency at that size, or need a small disk. For them CI shows that nothing is lost or refused wrongly, and the full size has to show the rest.

The rig's `--disk` and `--cut` show the two that CI cannot. With `costly-updates` at a tenth of the size on disks of 128 MiB, 640632b stored 57% of renewals; with the disk reserve,
all of them, and 28% of the offender's writes were refused. With `--cut`, 640632b renewed nothing for the whole of the cut; the fixed build failed no renewal, with a gap of 415 ms. Each is one run.

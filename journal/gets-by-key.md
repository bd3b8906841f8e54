# Gets that settle only their key

**Marks are in the product, for gets.** Lists use brisk recalls, and on stripes [a bar](lists-beside-a-late-router.md). The get of `/registry/pods` has [a way of its own](a-resources-prefix.md).
The first measurements below are of a trial on a busy machine. [Landing it](#landing-it) has those of a quiet one, and [what is left](#what-is-left).

| Patch | Holds | Applies to |
|---|---|---|
| `trials/recalls-at-stripes.patch` | The first brisk recalls, and **recalls at stripes** for lists | 0cfa28ef |
| `trials/hedged-recalls-at-stripes.patch` | Asks the stripes only when permits are slow | That patch |

## The problem

Every linearizable get has the leader recall every router that writes, and each of those pings its writers. So a get waits for the slowest client of the cluster.
With 32 routers that lose 0.5% of their packets, each round has dozens of packets to lose, and a loss costs 200 ms, of which the leader waits 50.
On stripes a silent router holds gets for 100 ms to 3.2 s, and then costs a floor.

[Two](what-a-get-settles.md) [trials](permits-and-the-floor.md) of a narrower promise had gained nothing. Both had two routers, full cores and no loss, so nobody was slow.

The aim: a get waits for no other client's link or pause, unless that client is writing the same key. The promise may shrink to "a read that covers the key settles it".
Lists, and the get of a bare prefix by which kube-apiserver learns the revision for its cache, must still settle all that they cover.

One limit binds every design. By [proof 1](bugs/late-write-after-read.md#what-cannot-be-settled), a read must wait for a write that it covers, or kill it.
So a client that is *always* slow either delays the lists of its shard or cannot write to it while they go on. Only a client that is *sometimes* slow can be shut out for free.

Below, a **get** is any linearizable read that names only single keys, and a **wide read** is any other. W is a write whose client gave up before the read G began. G is safe if W gets no revision after G's.

## The options

### Marks (built, chosen for gets)

`shardapi/keyreads.go` states the protocol.

1. The leader of the key's group notes a stamp for the key's hash: a **mark**. It recalls nobody. It answers once the clients' writes that it already has have run, and a quorum has confirmed it.
2. The stamp goes back ahead of the answer. The router pings that client in the packet of the answer, so the swap that follows has its proof already.
3. A write carries the latest stamp that its router had heard when the last answered ping left. The leader refuses it as overtaken if one of its keys has a later mark.
4. An overtaken write leaves a **reservation**. Gets of its keys wait until it comes again, or for 50 ms and two round trips, and never over 2 s. A batch of gets leaves a reserved key out, and the router reads that by itself.
5. Marks are kept for 2 to 4 s, or 131,072 keys a generation. The latest forgotten stamp stands for every key. Beacons carry a stamp, so a router that only writes stays ahead of that.

**Why it is safe.** Suppose that W is taken after G's mark. Then W's stamp is at least that mark. So: G began < the mark < the router heard the stamp < the ping left < the client still waited. That contradicts W having been given up.
If W was taken before the mark, G waits until it has run. No clocks are compared. Reservations on single keys only save attempts.

| Case | Argument |
|---|---|
| Several routers | The mark is at the one leader that all writes of the key pass. Stamps are that leader's, and a router uses one only on the write connection to the same replica, history and term |
| A new leader | It has no marks and needs none. G's quorum confirmed the old leader after G began, so the new one was elected later. A router already pings anew for each leader. Writes in the old log are waited for, as today |
| Relays | They carry entries after the leader has taken them, and G waits for the whole log |
| Txns | A Txn's keys are all that it puts or deletes, in any branch. A Txn that only reads, or a swap that failed, is a get if all its compares and ranges are single keys at the present revision. A Txn that both gets and writes still runs after a wide read |
| Range deletes | Marks are hashes, so a range needs the stamp of the latest get of *any* key. It would starve, so its reservation holds the gets in its range, and the next attempt passes if that reservation is still open. A get that goes on after 2 s closes all such reservations first. Here a reservation is needed for safety |
| Leases' ends | A Revoke without an intent, a seal, and every kind of write that is not known to change no key, has the range of all keys. Grants, keep-alives and Compact change none, and only wide reads settle them. Expiry is nobody's write. A get still waits for a Revoke in doubt, as today |
| Stripes | G goes to its stripe's leader, which marks the key, and waits until its held entries have run or been skipped, and any floor is in its log. Meanwhile it asks the ordering group for directives. That read is linearizable, so G has all range deletes and ends of leases, and a current revision. It counts there as a get of any key, which settles the ordering group's own writes. It waits for no permit. Writes to stripes carry a stamp beside their permit |
| A change of stripes | G may have been answered by an old stripe, and W go to a new one. So a new stripe marks every key until it first finds that it has opened. That is after the switch, which is after G began |
| Splits and imports | They make a wide read of the new shard before it opens, as today |
| Watches' progress | It takes a wide read, as today. W's revision is at most G's or none, so a watch from G's revision cannot bring W either |
| Bare prefixes | A key that ends in `/`, or that is no deeper than a resource under the cluster's etcd prefix, is a wide read. So is a read at a given revision |
| Rolling from f84e26c8 | The two frames and the reservation's fields need version 11 on the connection. A leader marks only once 11 is in force in its group, when older routers are shut out, and until then treats a get as wide. A new router stamps its writes to any new replica from the start, so none is unstamped at the change. An old router's last writes to a stripe count as having no stamp. No stored format or rule of the state changes |
| `recover` | As today: an overtaken write is in no log, and G waited for the others |

**Two things in the first sketch were dropped.**

- It let a swap pass without a ping if it came on the get's connection with a later stream ID. With one mark for a key that is wrong: my get leaves, my write leaves and is given up, your get marks the key, my slow get replaces the mark, and my write passes.
  It would need two marks, a connection and a stream for each key. The ping ahead of the answer costs no wait with grpc-go, and needs no new rule.
- It kept today's rounds for every get of a missing key, to catch bare prefixes. But a 404 is an ordinary get, and on stripes that would take two reads. The key's shape decides before the read.

### Brisk recalls (built, and the best so far for wide reads on plain shards)

Keep today's protocol and promise, and stop waiting sooner. A leader waits for a router for 2 ms and four times the quickest of its last three answers. A router waits as long for a client.
A router that has missed a recall gets no other until it has answered, since all would be late together and spoil the estimate. Late writes are overtaken and sent again.

**Why it is safe.** Only waits change. On a plain shard the leader's check of the stamp keeps answers right, whomever it waits for. So every case in the table is as today, and no frame or version is needed.
On stripes a late router still costs a floor, and that wait is left alone, since [short ones fed themselves](permits-and-the-floor.md#floors-that-fed-themselves).

As a design for gets it cannot reach the aim: each get still asks every router, and waits for one that is always slow.

### Recalls at stripes (built in two forms, and neither is good enough)

With marks, writes to stripes have stamps. So a wide read can have each stripe's leader recall its own writers briskly, and then read the frontier, with the ordering group recalling only its own.
A late router is then shut out by stamps, which harms nobody else, where a floor voids everybody's writes. The first form does that always, and uses permits only if a stripe is unhealthy or takes over 200 ms.
The **hedged** form begins with permits, also asks the stripes after 5 ms, and takes the first answer.

**Why it is safe.** Each group keeps the plain shard's rule for its own writes, including across its leaders. A stripe answers only once the writes that it had taken have run, so the frontier that is read afterwards has them.
A Txn is in one stripe. Range deletes and Revokes are the ordering group's own writes. New stripes, relays and the version are as for marks. Watches' progress uses the same read.

This is the design that permits replaced, and its cost was stripes times routers for each round. That was ruinous when every get paid it. Now only wide reads pay, and on four stripes it is still too much. The hedged form is safe because either answer is.

### Not built

| Option | Safety | Why not |
|---|---|---|
| Every write reserves its keys first, and then pings. Gets mark nothing | The reservation is at the leader before the ping leaves, so a get either waits for it or began before the ping. A new leader needs new reservations | Two round trips for every write, read or not. It is what marks do for an overtaken write alone |
| A floor for one router: permits name their holder, and the state skips only entries with that holder's writes | As today's floors | A permanent rule of the state and of recovery, a commit for each late router, and an entry mixes routers' writes |
| The ordering leader names the late holders, and the reader has each stripe shut out just those by stamp | The others are accounted for by permits, and those by the plain rule | It needs a router's name across connections. [A bar](lists-beside-a-late-router.md) does the same without names |
| Wide reads mark prefixes, and recall nobody | As marks | At 200 wide reads a second, most of a flood's writes would be overtaken on their way |
| Refuse the writes of a client that is always slow | Refusing is always safe | A congested apiserver could write nothing while others read. Tests require that far clients write |

## Measured

Three stores and the apiservers' machines were network namespaces, without TLS and with data in memory. All of them and the load shared **four cores of a busy machine**, whose load average was 15 to 165.
So compare the columns, and take no p99 for the store's own. The drill's `lossy-routers` and `sick-apiserver` play like loads, but the rig needs more cores, and they were not run.
Each run lasted 8 s, and the builds took turns. Main was 30df70b6. Times are of a get and its swap together, in ms, as median / p99. A compile and two tests shared the cores with the second runs.

### 32 routers that lose 0.5% of incoming packets

They made 300 gets and swaps a second in all, on a critical shard.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Main | 30.5 / 112 | 29.3 / 149 | 27.5 / 174 |
| Brisk recalls | 9.9 / 38 | 7.0 / 27 | 5.1 / 57 |
| **Marks** | 4.0 / 56 | 2.8 / 55 | 2.7 / 56 |
| etcd, on 33 connections, not in turn | 3.1 / 57 | | 2.6 / 55 |

Marks come within 0.1 to 0.9 ms of etcd's median, with its p99. The target of 2.4 ms was not shown, by etcd either. Brisk recalls buy most of the gain in the median with no narrower promise, and the narrower promise buys the last factor of two.

### Beside a sick apiserver

Two machines have routers of their own. Each gets and swaps 200 Leases and 200 pods a second, with no key in common. Pods have four stripes. The healthy machine is timed.

| The other loses 20% | Leases | Pods, on stripes |
|---|---|---|
| Main | 46 / 166, 39 / 120, 38 / 139 | 449 / 1,458, 258 / 1,497, 186 / 1,568 |
| Brisk recalls | 4.0 / 55, 3.0 / 30, 3.3 / 28 | 218 / 1,351, 484 / 1,642, 236 / 1,339 |
| **Marks** | 4.7 / 25, 2.7 / 7.6, 3.0 / 12 | 13 / 69, 4.5 / 16, 5.0 / 24 |
| etcd, which has no stripes | 3.2 / 10, 3.5 / 11 | 3.3 / 9.5, 3.3 / 9.4 |

| One run each | Leases: main | Marks | Pods: main | Marks |
|---|---|---|---|---|
| Nobody is sick | 3.3 / 8.0 | 2.9 / 6.1 | 6.0 / 21 | 4.9 / 15 |
| The other's link is full, with 50 ms of buffer | 24 / 42 | 3.9 / 13 | 26 / 64 | 7.5 / 47 |
| Its clients pause for 0.1 s in every 0.2 | 2.6 / 12 | 2.7 / 11 | 3.8 / 38 | 3.9 / 20 |

The target of a p99 of 10 ms was met in one run of three on the plain shard, and **in none on stripes**, where these cores gave 15 ms with nobody sick. The load that fills the link runs on the same cores.
With marks the lossy machine gained too: the median of its own pods fell from 400 to 570 ms, to under 100.

### Wide reads beside a sick apiserver

The healthy machine gets the resource's bare prefix in place of the key, and then swaps. With marks alone that read is today's.

| The other | Shard | Marks alone | And brisk recalls, at stripes too | The same, hedged |
|---|---|---|---|---|
| Loses 20% | Plain | 48 / 172, 63 / 247, 58 / 217 | 5.0 / 26, 3.9 / 33, 6.2 / 132 | 2.8 / 9.5, 3.4 / 16, 3.3 / 19 |
| | Stripes | 200 / 1,429, 234 / 1,415, 238 / 1,659 | 44 / 453, 16 / 171, 54 / 221 | 14 / 735, 17 / 861, 16 / 642 |
| Has a full link | Plain | 22 / 34 | 26 / 51 | 25 / 48 |
| | Stripes | 17 / 34 | **68 / 227** | **35 / 105** |
| Pauses | Plain | 3.3 / 48 | 4.5 / 43 | 3.6 / 40 |
| | Stripes | 4.6 / 113 | 27 / 92 | 6.4 / 73 |
| Is well | Plain | 3.5 / 9.4 | 4.0 / 19 | 2.9 / 7.8 |
| | Stripes | 5.4 / 23 | **19 / 122** | 3.7 / 35 |

The hedged runs came last, on a quieter machine, and not in turn. On a plain shard the last two columns are the same code, which shows how much that matters.

- Brisk recalls cure loss on a plain shard. They do nothing for a full link, as proof 1 foretold.
- **They did nothing for pauses either,** which I had expected them to cure. My guess is that a write which has missed a chance still gets the old patience. I did not trace it.
- **Asking every stripe was a mistake** as the usual path: it tripled the median with nobody sick.
- Hedging mends that, but its tail is worse. My guess is that the permits which it leaves behind still raise floors, and those void the healthy machine's swaps.
- In three of the runs with brisk recalls, 73 to 251 of the sick machine's 2,201 calls on one shard failed, with a lost connection or no leader. None of the nine runs of main or of marks alone had that, though one earlier, longer run of each did.

### What a flood pays

`keyspace drill --scenario events-and-leases --apiservers 0 --nodes 3000 --event-rate 30000 --duration 6s`, seeds 1 to 3, with TLS. The store and the drill shared the four cores. Every run passed its checks.

| | µs of CPU for an event | Median, ms | p99, ms |
|---|---|---|---|
| Plain: main | 65, 66, 64 | 51, 24, 14 | 117, 144, 73 |
| Plain: marks | 67, 66, 65 | 71, 130, 13 | 151, 449, 80 |
| Three stripes: main | 83, 94, 81 | 124, 279, 41 | 424, 991, 122 |
| Three stripes: marks | 89, 87, 87 | 129, 110, 76 | 565, 485, 201 |

**Marks do not make a flood cheaper,** as the earlier trials had found. They were slower in four of the six pairs, so they may cost something. On stripes a get now has its stripe confirm a quorum, or commit early, where it had used the frontier.

## How it was checked

The simulation now makes both kinds of read. A get must settle its own key. A wide read must settle every key, which the plain shard's simulation had never checked.
It also gives up range deletes across stripes, and leaves one put in eight unnamed, so that it goes the way of a Revoke.

With marks, 1,500 seeds each of `TestSeeds`, `TestStriped` and `TestRestriping` broke no promise about an answer. Two made no progress, for [other reasons](#what-the-new-dice-found).
Brisk recalls passed 300 seeds of the first two, and recalls at stripes 300 of the second. The simulation has no router of the older version.

With marks, on real processes and once each, the 18 tests of `conformance/etcdapi` about settling and starving passed, one of them after the fix below. So did 10 of 11 chosen fault tests.
The other is `TestGetsDoNotKeepASlowStripeFromWriting`, whose known bug no longer shows. The tests of the packages `replica`, `router` and those of `wire` that changed passed, without the race detector.
No test with real processes was run on the other patches.

**Marks first starved a far client's Revoke.** Its deciding write counts as one of every key, so gets always overtake its first attempt. Its intent lasted two of the client's round trips, and seems to have run out before the second.
At 0.7 s a trip it took 6.6 s, and at 1.3 s it failed. With three trips it takes 3.6 and 6.6 s, where main took 2.9 and 6.6, of the 7 that it has.

| Removed | First seed that objects |
|---|--:|
| The mark | 3 |
| The check of a write with ranges | 3 |
| The stamp for forgotten marks | 8 |
| The marks of the generation before | 208 |
| A get's wait for the queue | 3 |
| The ping after a stamp; after a reservation | 3; 3 |
| The stamp on a write to a stripe | 0 |
| The ordering group's mark | 2 |
| The wait for a reservation of ranges | 169, on stripes |
| With recalls at stripes, a stripe's check of the stamp | 1 |
| A new stripe's mark of every key | **None of about 890.** It needs a write that is given up in the instant of the switch. Only a unit test covers it |

**Twice a sabotage seemed caught, and was not.** The script takes any failing seed for an objection, and both seeds failed with nothing removed. Read what it prints.

### What the new dice found

- [A leader that was left alone never finished its round of reads.](bugs/lone-voter-reads.md)
- [A scene with gaps passed only by its seeds,](bugs/a-second-failover-waited-for-a-gap.md) and hid a limit of the system.
- [A new group stays down if a disk goes back during its first election.](bugs/an-old-disk-at-the-first-election.md) That is open.
- Seed 485 of `TestRestriping` panicked in Raft as a follower stood for election. Commit 6f987611 has the fix.
- Two rare failures were only glanced at, and are outside the seeds that CI runs. In 1 of 400 seeds of `TestGaps` a new voter stayed 200 entries behind, and the members did not settle in 30 s.
  In 1 of 100 seeds of `TestTheLongestLogDoesNotWaitForItsTurn` the new leader takes 372 ms, since a follower leaps over one entry. Both [are now explained](bugs/a-second-failover-waited-for-a-gap.md#the-rare-failures-of-the-scenes).

## Landing it

### Does anything settle a write by a get of another key?

| Who | What it reads | Verdict |
|---|---|---|
| The gateway | After a lost or failed swap, that object's key. Its finder reads ranges | Sound |
| A split, an import or an export, in Keyspace | `OpMoveState` and ranges, which are wide | Sound |
| The same, in etcd | Gets of its mark, for a revision. It never relied on etcd to settle anything, and guards each write by a compare | Sound |
| A swap that fails | Its own compares and gets | Sound. A Txn that also writes runs after a wide read |
| kube-apiserver: a GET, an update, a list or watch of one name | That key | Sound |
| Its consistent list from the cache, and 1.38's GET | The resource's prefix, as a key, and then its watch's progress | Wide, **if the key is recognized** |

The trial's rule missed two such keys. An aggregated apiserver has its group twice, as in `/registry/example.com/example.com/widgets`, so all leading groups are now skipped.
And an apiserver may have another `--etcd-prefix` than the cluster. Its keys then tell nothing, but it gives every get a limit, which other clients do not. So outside the prefix, a get with a limit is wide.

### What had to change

- **A far client's Revoke failed in one of three runs of its test.** Gets overtook the write that decides it, and that ping brought it from 6.6 s to over its 7. A longer intent had only hidden this.
  Gets of a lease's keys wait for its intent anyway, so that write now has no keys. It takes 5.3 or 6.6 s, where f84e26c8 took 5.3 in five runs. My first version also exempted a Revoke with `NoParts`, which has no intent. I saw that only by reading `hasIntent`.
- **An overtaken write on stripes kept its old attempt.** If its client then paused, lists waited up to 5.5 s for it. The attempt is now forgotten.
- **A health check is a get by key.** Each apiserver's probes had still recalled every router of the lease shard. Nothing uses its revision.
- **Gets had lost a wide shard's pace,** which came with the routers' rounds. They have it again, and a stripe's questions to the ordering leader are a quarter of a get's time apart.
- **A get passes other keys' writes.** The leader keeps, for 16,384 buckets of keys, the number of the last batch that wrote there. If that has run, the get waits only for a quorum's confirmation and for what is committed, and on stripes for the directives.
  Bulk shards do without, since a batch of 256 gets nearly always has an open key. It was not timed by itself.
  Without the check of a key, of a range, and of what is committed, `TestSeeds` objects at seeds 61, 329 and 338. `TestStriped` did not object to the first in 70 s of seeds.
- **A busy Node.js program lost its lease.** It answers pings only when its event loop turns, so no renewal ever had a fresh proof. A renewal changes no key, so from libraries other than grpc-go it now needs none, and holds no read.
  A late one then extends the lease, as in etcd. Such a program's puts still need two pings.

A rolling upgrade from f84e26c8, back, forth and finalized, passed with impatient clients on a plain and a striped shard: 4,389 writes timed out, and the record broke no promise.

### On a quiet machine

32 AMD EPYC cores, with two rigs of 16 side by side (`keyspace drill rig`), TLS, and 8 s of load. The builds took turns, three runs each. Before is f6f1f2fb.
`sick-apiserver` had its disks in memory, and `lossy-routers` on the machine's disk. Times are of a get and its swap, in ms, as median / p99.

| | Before | After | etcd |
|---|---|---|---|
| `lossy-routers` | 30 / 112, 26 / 112, 25 / 101 | 5.8 / 66, 6.5 / 31, 6.7 / 22 | 5.2 / 15, 5.7 / 15, 6.0 / 16 |
| `sick-apiserver` | 28 / 150, 32 / 268, 26 / 208 | 3.4 / 8.4, 3.6 / 12, 4.0 / 12 | 3.7 / 39, 4.3 / 14, 3.8 / 44 |
| The same on four stripes | 135 / 1,393, 107 / 606, 129 / 942 | 4.4 / 15, 4.6 / 15, 4.5 / 13 | |
| There, with no loss but a TCP stream into the other's machine | 5.2 / 9.9, 6.0 / 11, 5.5 / 10 | 4.3 / 8.2, 4.5 / 9.7, 4.5 / 9.7 | |

- These gets use only marks, so the narrower promise bought this gain. The trial above shows how much of it brisk recalls alone would have.
- With 32 lossy routers the median is 0.6 to 0.8 ms above etcd's, and **the p99 is worse than etcd's.** I did not trace why.
- The floor is what a rig takes with nobody sick: 4 ms, and a p99 of 7 to 10 ms on stripes, with two cores for each store. So a p99 of 10 ms is met or missed by the rig's own noise on the plain shard, and missed by 3 to 5 ms on stripes.

### Floods on that machine

One build, with marks turned off and on, in turn, through `scripts/compare-drill.sh` with 5 s of flood. Times are in ms. The host withheld up to 3.5 cores, and both loads were more than the store could take, so the runs differ much.

| | `stock-six`: off | On | `stripes`: off | On |
|---|---|---|---|---|
| Thousands stored a second | 22.9, 22.2, 30.8 | 23.8, 26.8, 31.8 | 134, 123, 135 | 124, 140, 139 |
| Stored and delivered | 20.5, 20.2, 29.4 | 22.1, 24.5, 31.0 | 134, 123, 135 | 124, **77, 73** |
| Median write | 1,434, 1,458, 1,106 | 1,434, 1,393, 1,106 | 485, 565, 434 | 287, 246, 207 |
| p99 to deliver | 2,441, 2,671, 1,491 | 2,507, 1,901, 1,335 | 2,654, 2,671, 1,417 | 1,499, **3,588, 4,227** |
| µs of CPU for an event | 105, 88, 74 | 81, 76, 69 | 94, 91, 89 | 95, 90, 98 |

No answer was wrong. The lease gate was missed in every run of `stock-six`, and in the first of `stripes` with marks, when the most was withheld.
Stock clients are no slower. On three stripes a write takes half as long, but **in two runs the watcher of all Events fell further behind.** Those are the runs that stored most. I did not find the cause, and did not run the rollout on a plain shard.

## What is left

These gets still wait for a client that may not be writing their key:

| Case | A way out |
|---|---|
| An overtaken Revoke of a lease without parts holds every get of its shard, and an overtaken range delete across stripes every get of those. kube-apiserver sends neither | Give every Revoke an intent. For range deletes, have the stripe tell the ordering group which keys it reads |
| A Txn that both gets and writes runs after a wide read | Read its own keys instead |

Two savings for floods are untried:

- In a bulk shard, leave the keys with open writes out of a batch, as reserved ones are, and answer the rest without a commit.
- A stripe's leader need not confirm its quorum if the ordering group's answer names its term. That is safe only if a new leader takes no write under a stamp from before its own first report was ordered.

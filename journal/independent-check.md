# Checking the promises from outside

The checks in `conformance/faults` were written from the requirements and `docs/`, by someone who wrote none of the store.
Four checks are told here, and [a fifth](checking-five-machines.md) covers stripes, packing and seals.

## Method

Every write stores a unique ID, so a watch of the whole run is a log in which each change names its request. All
replies, other watches and the final list must agree with that log, and porcupine checks each key besides.
Open-ended timed-out writes would make porcupine's search explode; the log says which of them happened.

- **Settling** is promised only if the router read the write within a tenth of its deadline. A `MemberList` queued behind
  the write on the same connection shows whether it did, so the check is exact on a busy machine too.
- **Lateness of TTL leases** counts only time in which acknowledgements came at most 20 ms apart, as a stand-in for having a leader.
- **Partitions** use a proxy, not network namespaces: it needs no privileges, and a packet filter cannot hold a
  one-way cut for long, since TCP's acknowledgements are lost too. Real cuts were made on separate machines.

## The promises

| Promise | Result |
|---|---|
| An acknowledged write survives kills, pauses, cuts, reboots and a minority's bad disks | Kept |
| Keys are linearizable; revisions are ordered; any read, serializable too, shows one revision | Kept |
| A write runs at most once | Kept |
| A leader that is stopped, killed, paused, cut off either way or stalled is replaced, and no write fails | Kept after fixes 2 and 3 |
| A refused write is never applied; a later read settles a timeout | Kept |
| Watches have no gap, duplicate, disorder or split revision, across snapshots and routers; compaction is explicit | Kept |
| A watch of the present starts at the present; progress is true, and covers what was acknowledged | Kept |
| A TTL lease is never early, and at most 0.3 s late with a leader, however often that changes | Kept |
| A failed or hung sync acknowledges nothing; a full disk needs only space; damage is named and rebuilt | Kept |
| A crashed process votes at once; a cluster that all rebooted returns unaided | Kept |
| With the only copy down the shard waits, says for what, and gives the override | Kept after fix 1 |
| The override jumps the revision and ends watches with the compaction error | Kept |
| `/readyz`, status and the health key follow progress, and `/livez` does not; status shows what is down | Kept |
| Fault switches do nothing in a normal build | Kept |
| Gaps of 50 ms for a stop, 300 ms for a kill, 600 ms otherwise | Met, except 659 ms in the worse of two runs of pauses |
| No needless election in ten minutes of flood on a busy machine | None in 200 s of 15,000 events/s at a load average near 100; not run for ten minutes |
| Status within a second; leases beside tenfold overload; backups, moves and certificates | Not checked here; other suites have them |

No write in that run of pauses took over 582 ms, so the recorder itself must have stalled for part of the 659 ms.

## What it found

1. Status named awaited replicas by Raft number (`[3]`), which no command takes.
2. The limit on a leader's stall doubled with each handover in a minute, so the worst of ten hung syncs cost 2,043 ms
   and of ten hung applies 2,085 ms. Now only the limit on slowness doubles.
3. On two starved cores an event shard's handover outlasted its routers' 1.5 s wait, and 342 writes failed. The short
   wait now applies only when a majority is out of reach. The fixed build has not been run as starved as that.
4. `TestPace` had been changed to start the critical log first, which hid a failure: 11.3 ms against a limit of 10. The
   pace was fixed, and the test now runs both starts with the old limits.
5. Since mended by the brake: under a flood an event shard acknowledged nothing for 12 s after its leader lost power, though the election
   took 0.13 s, and for 17.5 s after all machines did. The likely cause, not confirmed, is that nothing holds a leader
   back for a follower that lags in writing or applying, so a failover pays off the backlog.

## Separate machines

Five 8-core virtual machines at least 3 ms apart, with five lease replicas and three of events; two also ran the routers.
Two more offered 150,000 events/s, and one ran `faultcheck` at 6,000 lease writes/s. Faults came every 8 to 30 s.

| Run | Faults | Lease record | Event record |
|---|---|---|---|
| 150 s; events live 10 s | Cuts both ways and one way, a pause, power loss of one machine (thrice, once with its disk) and of all | 946,649 answered writes, no violation | Could not be judged; see below |
| 55 s | A one-way cut, power loss of all, a two-three split | 365,795, no violation | 16,335, no violation |

The drills beside them saw no wrong answer, and all replicas' hashes agreed after the first run. About 30% of the events
were stored. Lease writes stopped for at most 459 ms when one machine failed, and 4.8 s when all did (they were off for 3 s).
They failed only then, when a router lost power, and at a router on the small side of a split, which keeps its clients.

## Can the checks fail?

`history/check_test.go` feeds them 37 bad histories. `sabotage.sh` builds the store with each of nine faults, and all are
caught. At first the missing read barrier was not: the old leader's clients were all stuck in writes, so nobody read.
Reads are now open-loop, and a minority sleeps through the election.

## The checker's own mistakes

- It blamed the store for old answers to progress requests, in 3 of 30 runs. Successive watches shared a stream, so one got
  the answer to its predecessor's request; in two of the three the answer came before the question. With a stream for each
  and the same check, 30 runs passed.
- In the first run across machines the flood pushed the event shard's history past its 140 MiB, and the lagging log watch
  got the compaction error, which is allowed. The checker reported every later write as lost. It now says that it cannot
  judge, and still fails. The second run's events did not expire, and so made no history.
- With eight clusters at once under the race detector, on a busy machine, four tests failed together. The test process had
  collapsed: calls with a 10 s deadline of their own returned after up to 57 s. It now drives two clusters at a time, with
  the same load and checks on each, and passed on that machine at a load average of 70 to 107.
- The whole suite took over 4.5 minutes on two shared cores. The short form leaves variants to `-long`, among them the
  event-shard one that found fault 3, and takes 92 s on two cores with the race detector.

## The second check

Commit `ca13d09`, by a second checker who wrote neither the store nor these checks. **No record that could be judged showed a wrong answer.**

| Check | Result |
|---|---|
| The short form with the race detector, on a busy 32-core machine and on two quiet cores | Passed, in 92 s and 116 s |
| The long form: 24 records, 205,755 answered writes | Passed |
| Random faults with seeds 3 and 4, two rounds each | Passed |
| The same with seed 2 | Aborted once, as told below. Passed when repeated unchanged |
| Failovers: 11 faults, ten tries each | No failed write. The longest gap was 352 ms; the table is in `docs/guarantees.md` |
| `sabotage.sh`, on code of a few minutes earlier | Eight of nine caught, then all nine once the script was mended |
| The long form and the three seeds on `72235b6`, after a last fix to the recovery of a growing shard | Passed. Nothing else was repeated on it, and these tests grow no shard |

**On two cores shared with other heavy work, a run of `make test` failed three of these tests**, each because writes failed where none may.
In two, 2 and 91 writes passed the client's deadline. In `LeaderFailsAndNoWriteDoes`, 2,507 were refused with `no leader` and 22 timed out.
No answer was wrong, and the tests were not changed. A seamless failover needs CPU.

Three runs of 55 s on the separate machines described above:

| Faults | Lease record | Its longest gap | Event record | Its longest gap |
|---|---|---|---|---|
| A cut, a one-way cut, power loss of all for 2 s, a two-three split | 367,737 answered writes, no violation | 2.9 s | Not judged | |
| The same, with an event budget of 6 GiB | 367,692, no violation | 3.1 s | 30,318, no violation | 8.7 s |
| That budget; a pause, power loss of one machine, and of another with its disk | 388,153, no violation, no renewal failed | 239 ms | 37,453, no violation | 615 ms |

All replicas' hashes agreed after each, and the drills saw no wrong answer and no dead node. Yet every drill failed:

- In the first two, 92% of renewals were stored, since the whole store was off for a time and a router was on the small side of the split.
- In the third, all were stored, with a p99 of 47 ms. But **each flood's watcher fell 47 s behind**, and lacked about 685,000 of its 3.1 million
  events when the drill stopped waiting. It had passed over none. This is the limit in `docs/sizing.md`, and the drill's wider
  stream window has not removed it.

Finding 5 was still open ([since fixed](braking-for-a-slow-follower.md)): the event shard took 8.7 s to return after all machines lost power, and the lease shard 3.1 s.

### What went wrong in the checking

- The flood filled the first run's event budget of 2.3 GiB, so the recorder's closing write was refused and it gave no verdict. Hence the second run.
- With seed 2, a paused replica had vanished when the test came to wake it, and the test stopped before it judged anything. The shell that had
  started the suite in the background exited during that pause. A stopped process with nothing of Keyspace in it died of SIGHUP in the
  same circumstances, while running ones lived. The replica's own exit status was not recorded. Run the suite in the foreground.
- `sabotage.sh` named a scenario that had moved to the long form. It was skipped, so the missing recovery rule was not caught. The script now passes `-long`.

### Tests that were changed after they failed

| Change | Verdict |
|---|---|
| `56585db`: the Kubernetes test's flood has its own process | As strict: the load, limits and period are the same, and a failed dial now fails it. But the manual left out runs that had failed, and blamed the unified port for a miss that the shards' ports shared. Corrected |
| A quiet tenant's first 500 ms are left out of its latency | Less strict. Beside 10,000 flows the whole run's p99 is 134 ms, which misses the aim of 50 ms. The whole run is judged again for 1 and 100 flows, and passes |
| Flooding tenants may fill 95% of a budget, not 91% | Sound: it follows the documented rule, and the checks on the quiet tenant and on a full shard stand |
| `c4ac7b2`: the flood's watch has a window of 16 MiB | That is grpc-go's ceiling, which it reaches only if its estimate grows so far. So it is a stock client's best case |
| `c1405dc`: longer periods for a million watches | Stricter on memory and on delivery, which could pass with nothing delivered. The time allowed for creating them rose from 18 s to 38 s |

## After the work on speed

Commit `7dee88e`, by a third checker who wrote none of the store. **No record that could be judged showed a wrong answer.**
Two records of a flooded event shard failed because the store compacted a watch of the recorder's own: see finding 7.

### Does the record take the new paths?

The old load has many reads at a time and small values, so it says little about lone reads, idle shards or large lists. New loads and tests
were added, and a build with coverage showed that they reach witnessed reads, idle beats, pages read ahead, streamed feeds and merged ranges.
Compression needs separate machines; there the routers were remote from two replicas of three, but no counter confirms its use.

Reaching a path was not enough. With no witnesses at all, the first `LoneCallsMeetADeposedLeader` saw one stale answer, and it passed with one witness
of two. A leader that wakes from a pause seldom vouches for itself, and questions that wait for it stop being lone. So the questions are now brief, and the leader hands
over while it is deaf: its successor serves at once, and it believes for 200 ms more. Now those faults, and a witness that ignores the term, each give five or more stale answers in two rounds.
This step needed a reading of the read path; the promises came from the manual alone. Letting an unproven replica vouch was not caught.

### The promises

| Promise | Checked by | Result |
|---|---|---|
| The first 14 rows of the first table | The same tests, and separate machines | Kept. The manual now lets a TTL lease end 0.5 s late; the check still allows 0.3 |
| A lone get, list, compare, watch creation, TimeToLive or keep-alive is never answered from before an acknowledged write | `LoneCallsMeetADeposedLeader`: eight traps, with three, five and bulk replicas; the sparse load | Kept |
| An idle shard keeps its leader, ends leases, and fails over with no error | `IdleShard`: 11 faults on each of those shards | Kept. Leases ended 94 to 258 ms late. The slowest first write took 937 ms, on a busy machine |
| A large list, whole, streamed or paged, shows one revision with the right counts, or fails | The bulky load: values of up to 17 KB, compactions, failovers | Kept in 191 lists; 30 more got the compaction error |
| Watches of single keys miss nothing as a feed widens, narrows and changes replica; progress covers what was acknowledged | `NarrowWatchesComeAndGo`: 1,636 watches | Kept |
| During a split no wider list is short or stale, and a wider watch hears no deletion and is ended | `SplitBesideWiderCallsAndFaults`: 369 lists, 16 kills and pauses | Kept |
| A backup has every earlier write, at one revision; after a restore watches get the compaction error | `BackupBesideFaults`: seven backups, each restored and compared with the record | Kept |
| A rebooted replica votes once its log has caught up | `LeaderIsLostWhileARebootedReplicaReplays`; separate machines | Kept after fix 6 |
| Leases keep 99.9% and a p99 under 100 ms beside an overloaded event shard, or one with no quorum | Run 4 below | Kept, at about four times capacity. Ten times was not reached until [the fourth check](#the-fourth-check) |
| A quiet tenant's events are stored | The drills below | **Not when the shard is short of CPU**: finding 8 |
| The table of failover times; other figures of speed and memory; byte budgets, caps, certificates, moves of replicas, import and export; leases lent on the unified port | | Not checked here. Other suites have them |

On one busy machine, eight cores:

| Check | Result |
|---|---|
| The long form: 33 records, 154,113 answered writes, and the tests that keep no record | Passed |
| The short form with the race detector | Passed |
| Random faults and lone calls with seeds 2, 3 and 4, two rounds each | Passed |
| `sabotage.sh` | Eleven of twelve caught, and the twelfth once its patch was aimed anew |
| The first three again on `95df211` (a new check when a log opens), and on `641af0d` (`recover` adds members again) | Passed. Separate machines were not used again |

### Separate machines

Three virtual machines of 4, 4 and 6 cores held the store, and a fourth the drill and up to five recorders. Two of the three also ran the routers, and two
replicas each of the shards that have five. The recorders were on leases, on events, on a bulk shard with the bulky load, and on two shards with the sparse load.
They take CPU too, so only 20,000 to 60,000 events/s were stored in most seconds.

| Run | Events offered/s | Faults | Leases: answered writes, longest gap | Events: the same |
|---|---|---|---|---|
| 1 | 75,000, living 10 s | Two cuts, a one-way cut, a pause; power loss of each machine in turn, which came back with its own, an old and an empty disk | 365,269; 292 ms | 36,684; 894 ms. **One watch was compacted**; nothing else was broken |
| 2 | 150,000, living 10 s | Power loss of the event leader's machine, then of all for 3 s | 234,773; 4.3 s | 27,125; 610 ms, then 6.5 s. **Could not be judged** |
| 3 | 150,000, not expiring | Power loss of two machines 11 s apart, then of all for 3 s | 143,771; 4.5 s | 15,933; 641 ms, then 8.9 s |
| 4 | 150,000, living 10 s | Two event replicas paused for 15 s | 421,673; 192 ms. No renewal failed; the drill's p99 was 45 ms | Not recorded |

Every other record kept every promise, and after runs 1 to 3 all replicas' hashes agreed. The drills saw no wrong answer and no dead node. In runs 1 to 3 they
stored only 93 to 98% of renewals, because routers were cut off or lost power, and twice the whole store did. Run 3 was added to get a verdict that run 2 could not give.

### What it found

6. After 2 s without power, a flooded event replica did not vote for 39 s, until the flood had ended. Its proof waited for the replay of its log, which a vote
   does not need. With `5172b9f` it voted after 2 to 3 s, and after 13 s from an empty disk.
7. **Since [fixed](a-late-feed.md):** a router has one feed for all its watchers of a shard. When that falls behind the history of an expiring flood, all get the compaction error, even one that
   reads promptly and watches a quiet prefix. The promise allows it. It happened in three of four such runs, with 240 MiB of history. The check was left as strict as it was.
8. **Open, and older than this work:** with the event leader on a machine that routers keep busy, a third as much is stored. A tenant with 100 events/s is then
   over its fair share among 200 flooding ones, and is refused.

| Event leader on | Build | Stored/s | Quiet tenant refused |
|---|---|---|---|
| The busy machine | `482d7cd` | 24,000 | 44% |
| The busy machine | `93cc2a1` | 21,000 | 40% |
| The idle one | `93cc2a1` | 60,000 | None |

### The checker's own mistakes

- It reported finding 8 as a regression, and then "bisected" it to the window's strict mode, from single runs in which the leader was wherever the election put it.
  Pinning the leader gave the table above, and the report was withdrawn. That mode was removed for a stall seen separately, on one machine.
- `IdleShard` failed because it asked whether a lease was gone without having revoked it. The step was added, and a second person checked the change.
- The test of a rebooted replica first took "not voting until this disk is proven current" for the proof, and killed the leader too soon.

### Existing tests that changed since `482d7cd`

All changes to tests, the drill and the simulation were read. No limit, load or seed of a fault test was eased. These are looser, or measure something else:

| Change | Verdict |
|---|---|
| The window's model tests ran only in the strict mode | Less strict, and reported. With that mode gone they are as they were |
| `TestPlacementIsEven` leaves the lease machines out from 50 machines on | Looser by design, and documented. A new case requires those machines to be free of events |
| The drill judges a deletion with no previous value by the oldest lease's age | Looser, only where the store confirms that the value is compacted. Nothing stricter can be known |
| The budget's test asks for a newcomer, not a small holder | Replaced by `QuietTenantsPassAFullBudget`, which has more cases but lets 0.1% be refused |
| `TestSplit` waits for the old shard to be emptied, where it looked once | The port now merges, so it cannot look. It asks every replica instead, and much else is new |
| The drill's parts use 8 cores at most, resume watches sooner, time shared-key events without a wake-up, and free a lost disk slowly | The limits stand, but each flatters a figure. Old and new figures are not comparable |
| `compare` reads a peak's replies with the store's own parser, and skips a loop in which a remote store loses its leader | A little weaker. clientv3 still reads every key back after each loop that gives a figure |
| The sabotage of the watch feed drops a revision at dispatch | Sound. The old one struck one start of a feed in 512, and streams made starts rare. At one in four it is caught |
| `Pause` in the harness waits until every thread has stopped | As strict: the fault is now complete before a test judges its effect |
| The simulated operator adds members again after a forced recovery | Sound: the command now does the same, a new test shows that on real processes, and the shard must still regain all its voters |
| `make test` runs the fault tests alone, after two timed out beside another package on two cores | The checks, limits, rates and seeds stand, but **the conditions are easier, and the failure is avoided, not explained**. In one, a proxied shard with all three replicas up was still down after 75 s. A starved proxy is likely, since the shards without one were healthy, but a fault in the store is not ruled out. Neither record was judged. [Since explained](failover-and-stalled-leaders.md#two-cores-again) |

## The fourth check

By a fourth checker, who wrote none of the store. Separate machines ran commit `aca4a3a`, and everything else `e5228a5`.
**No record showed a lost write, a stale read or a gap in a watch. One slow follower filled its leader's disk (finding 9), and no longer did in [the repeat](#the-repeat).**

### The promises

| Promise | Checked by | Result |
|---|---|---|
| An acknowledged write survives kills, pauses, cuts, power loss of one machine or all, and a minority's old or empty disks | Runs 1, 3, 7 and 8; the long form | Kept |
| Keys are linearizable, revisions are ordered, a write runs at most once, and a list shows one revision | Every record | Kept |
| A refused write was not applied, and a read settles a timeout | Every record; runs 3 to 6 have many of both | Kept |
| A watch has no gap, duplicate or disorder, or says that it was compacted | Every record, and the drills | Kept. See finding 10 |
| A quiet watcher outlasts a flooded feed | The event recorder beside the flood's watcher; the two tests of a late feed | Kept: none of the event recorder's 2,554 watches was compacted |
| A TTL lease never ends early, and ends within 0.5 s while the shard can commit | Every record | Kept. One record objected: see the mistakes below |
| Leases keep 99.9% and a p99 under 100 ms beside ten times the event shard's capacity | Run 4 | Kept: 100%, 5.9 ms |
| The same while the event shard has no quorum | Run 5 | Kept: 100%, 8.3 ms |
| A flood on a shared disk does not reach the leases | Runs 6 and 9 | Broken in run 6: finding 9. Kept after the fix |
| A replica restarts, or is rebuilt, from a lean snapshot, and never answers from history that it lacks; older files open | Runs 3 and 7; the tests in `churn_test.go`, with `7dee88e` as the earlier build | Kept |
| A leader change fails no write, and takes the times in the manual | The benchmark, whose figures are now in `docs/guarantees.md`; run 1 | Kept: the longest gap in 110 tries was 295 ms |
| Three of five elect a leader; writes wait through a short outage | Run 8 | Kept: gaps of 208 ms and 3.1 s, and no renewal failed |
| Health follows progress; unproven replicas wait; the override, splits and backups | The long form | Kept |
| Bulk leaders leave lease machines; the disk's pace; caps, certificates, moves of replicas, import and export; figures of speed and memory | | Not checked here |

| On a busy machine, with three to seven cores each | Result |
|---|---|
| The long form: 46 records, 296,038 answered writes | Passed |
| Random faults with the busy load, the sparse one and lean snapshots; seeds 60601 to 60603, two rounds each: 18 records, 178,782 writes | Passed |
| `sabotage.sh` | All fourteen caught |

### Separate machines

Three virtual machines of 8 cores held the store, each with 7.8 GiB of disk. A fourth ran the flood of 150,000 events/s and its routers. A fifth ran the other routers,
60,000 agents, and recorders on leases, on events and on a shard with the sparse load; in runs 1 to 3 and 7 also one with the bulky load. Events lived 5 to 12 s.
The event shard's budget was 16 or 24 GiB, for a history of 0.9 or 1.4 GiB, which made its snapshots lean. In run 6 it had the default.
The network is a tunnel that uses the machines' own cores, and each row is one run.

| Run | Faults | Events stored | Renewals stored; p99 | Lease record: answered writes, longest gap | Event record: the same |
|---|---|---|---|---|---|
| 1, 175 s | Both leaders killed, then paused; a cut, two one-way cuts, a paused machine; routers killed and paused | 96% | 99.989%; 46 ms | 329,151; 392 ms | 73,992; 819 ms |
| 2, 250 s | As run 3 | | | No verdict: the disks filled | No verdict |
| 3, 230 s | Power loss of two machines in turn, then of all for 3 s; then of one, which came back with an old disk, and again with none | 87% | 98.0%; 20 ms | 413,732; 5.0 s | 84,663; 22 s |
| 4, 60 s | Each event replica shares a core with five busy loops, and 650,000/s are sent | 2.9% | 100%; 5.9 ms | 125,457; 19 ms | 21,416; 304 ms |
| 5, 60 s | Two event replicas paused for 30 s | 51% | 100%; 8.3 ms | 124,470; 48 ms | 16,084; 29 s |
| 6, 230 s | One follower's disk capped at 12 MiB/s | 60% | 100%; **1.1 s** | 402,999; 291 ms | 57,177; **99 s** |
| 7, 110 s | Routers on the store machines: power loss of two in turn, one with its disk; a cut | 93% | 98.0%; 34 ms | 203,887; 189 ms | 41,193; 723 ms |
| 8, 80 s | Five lease replicas: two machines cut off for 8 s, then three without power for 2 s | 69% | 100%; 2.4 s | 156,349; 3.1 s | 26,466; 15 s |

Outside run 2 the drills saw no wrong answer and no dead node. All replicas' hashes agreed after every run, except that in run 6 those on the full disk could not be asked.
The drills of runs 3, 7 and 8 failed on their renewals, since the lease shard's majority or a router was off for seconds.
Before run 4 the starved shard was offered 60,000 events/s, and stored 55,000 on average and 64,000 in its best second.

### Findings

9. **Fixed by `811f40d`: with its default budget, an event shard could fill its leader's disk.** A leader kept its log for a follower that answered, up to four times the size at which a snapshot falls due.
   The budget allows for 2.5 times the data, on three quarters of the disk. In run 6 the budget was 2.3 GiB, and the follower was too slow for the brake. The other follower's files stayed near 2.5 GiB at most.
   The leader's reached 6.5 GiB, and its disk was full 107 s after the cap began. Its lease, pod and node replicas then dropped out too, so every majority needed the slow disk.
   Events stopped for 99 s, the lease p99 was over 200 ms in each second sampled, and 3,106 of the recorder's lease writes were refused. A minute after the cap was lifted the disk was still full,
   since the replica kept the log that its snapshot covers. The other shards held 1.3 GiB of it.
10. **A watcher of a whole flood of expiring events does not keep up across machines**, even with its routers beside it. At the full rate it got 20 to 83% of the stored events, and the compaction error up to 17 times in a run.
    In run 6 its rate halved once the deletions began. The promise allows this, and the drill passes.
11. Under run 4's load the shard stored 19,000 events/s, about a third of its capacity. The aim is 80%. [The repeat](#the-repeat) measured capacity under like conditions, and found no such loss. Every quiet event was stored, with a p99 of 537 ms.
12. In the first 10 s of run 3, before any fault, the lease record had a gap of 548 ms and a write of 1.1 s. The drills were starting on that machine. It is unexplained.

### The checker's own mistakes

- Run 2 reused run 1's cluster, whose hand-set budgets were far beyond its disks. Two disks filled, every shard stopped, and the recorders could not finish. The manual warns of that. Copied to a larger disk,
  the cluster recovered unaided within about a minute, with equal hashes, although its third machine had been emptied meanwhile. Run 3 repeats it on a new cluster with less data. Looking for the cause led to run 6.
- Run 6's event record says that four TTL leases are "still there". They were alive when the shard stopped committing. The recorder gave up on them after its minute of patience, and the record ends 0.4 s after
  the shard's return. The manual excused only time without a leader, and this shard had one that could not commit, so the manual was corrected. The check was left as it is.

### Existing tests that changed since `7dee88e`

All changes to existing tests, the drill and the simulation were read. No limit, load or seed of a fault test was eased.

| Change | Verdict |
|---|---|
| `49227ff`: each wide watch of a split has its own client | Every assertion stands. Two refusals on one stream are no longer tried there, since clientv3 can hang on them |
| `4dac103`: the lean snapshot's test waits for 600 writes of 512 KiB, not a minute of 1 MiB ones | Looser on time only: a minute allowed at most 600 writes. Its assertions stand, and the rest of the commit adds checks |
| `netpace` may import `topology`, and `consensus` may import `shardapi` | **Looser**, by design. `link` may now reach `topology` too, so neither it nor `netpace` is held to know nothing of the store. The replica's side and the router's stay apart |
| The new case in `load_test.go` | Stricter: one more mistake must be refused |
| The fault tests' proxy has its own process | As strict. It carries and holds bytes as before, and a cut is in force before the test goes on |
| `make test` runs the fault tests without the race detector, but for one | As strict on the store, which the detector never saw there. **Looser on the tests' own code**, and the clients leave the store more CPU |
| The simulation does not compare the state of a replica that lacks its history | Sound: it cannot be read. Such a replica must not lead and serve, must become complete, and is compared from then on |
| The test of held refusals waits 700 ms longer | Looser, as the documented behavior is. A new test requires that one stall holds nothing |
| A restored backup is listed under the recorder's prefix, not the shard's | Slightly looser: a stray key elsewhere in the shard would pass |
| A million watches must be created in 18 s again, not 38; failed final reads give their cause | Stricter; the same |
| The rest | Renamed types and helpers, or new cases |

### The repeat

By a fifth checker, who wrote none of the store, on commit `811f40d` and five new machines of the same size. **Every record kept every promise.**
After each of runs 9 to 12, every shard had three healthy replicas with equal hashes. The drills saw no wrong answer and no dead node.

| Run | Faults | Events stored | Renewals stored; p99 | Lease record: answered writes, longest gap | Event record: the same |
|---|---|---|---|---|---|
| 9, 230 s | Run 6 again, with its layout, load, seed and cap | 99.7% | 100%; 20 ms | 415,953; 240 ms | 90,024; 87 ms |
| 10, 180 s | Both leaders killed, then paused; a cut, a one-way cut; two routers killed. Power loss of a machine that came back with its disk, with none, or with an old one; then of all for 3 s | 64% | 96.9%; 58 ms | 315,398; 5.9 s | 48,334; 26 s |
| 11, 60 s | Run 4 again, with another seed | 3.2% | 100%; 18 ms | 119,824; 91 ms | 10,850; 382 ms |
| 12, 145 s | The event leader paused, a cut, a one-way cut and the event leader killed, about 30 s apart; a pause 18 s later | 74% | 100%; 52 ms | 262,816; 232 ms | 45,144; 1.0 s |

Run 10's drill failed on its renewals, since all power was off. Before that, the lease record's longest gap was 278 ms. Its old disk was an unsynced copy,
so the last power loss damaged four replicas' files there. Each named the damage and was rebuilt.

- **Finding 9 is fixed.** In samples 2 s apart, the leader's disk held at most 5.5 of its 7.8 GiB, and its event files 4.3 GiB. The other fast disk held 5.2 GiB.
  The leader sent snapshots to the slow follower, which had caught up when checked 40 s after the cap was lifted. A disk that something else fills was not tried across machines.
- **Finding 11 did not recur.** Beside the same agents and recorders, the starved shard stored 19,500 events/s when offered 60,000, and 20,600 when offered 650,000.
  Without them it stored 25,800 of 60,000, so even against that the overload kept 80%. Run 4's figure for capacity, 55,000, was not reached.
  The routers did not lack CPU: they used 2.9 cores, the generator 3.4 and the tunnel 0.3, and 1.3 were idle. The event leader got 0.31 of its shared core at the lower rate, and 0.34 at the higher.
- One of the event recorder's 605 watches in run 9 got the compaction error, which the promise allows. None did in the other runs.

Two findings are new. Neither breaks a promise. The second is open.

13. **Fixed by `ee4051a` ([checked below](#the-second-repeat)): an event leader that woke from a pause of 3 s applied nothing for 5 to 8 s.** Run 12 showed it after both pauses, though the replica followed the new leader at once. This check did not find the cause.
    In run 10, where faults came closer together, events stopped for 5.4 s at a cut 7 s after such a wake, for 3.9 s at the next cut, and for 5.4 s when the leader lost power
    5 s after an emptied replica was proven. The manual says that a new leader waits for a follower that is behind, but its table gave only 0.8 s.
14. **A starved shard refused a quiet tenant at three times its capacity, but not at thirty.** Offered 60,000 events/s, it refused 32% of that tenant's 100 writes/s, or 5% without the agents and recorders.
    Offered 650,000, it refused none. The drill's target is 99.9% stored. In run 12, with its faults, 4% were refused.

| On one machine, with eight cores | Result |
|---|---|
| The long form, without the test of an earlier build's files: 46 records, 301,283 answered writes | Passed |
| Random faults, seeds 70701 and 70702, two rounds each: 12 records, 124,084 writes | Passed |
| The same on `953553b`, seed 70703: 6 records, 64,239 writes | Passed |

No test became looser between `e5228a5` and `953553b`: two were added, and one gained an assertion. The test of `811f40d` calls the truncation directly,
and the simulated disk always has room, so only run 9 shows the fix at work under load. `sabotage.sh`, the failover benchmark and the fixes to commands, certificates and rules were not checked again.

### The second repeat

By a sixth checker, who wrote none of the store, on commit `ee4051a` and five new machines of the same size. **Every record kept every promise, but the event shard once stalled for 15 s (finding 15).**
After each run, every shard had three healthy replicas with equal hashes. The drills saw no wrong answer and no dead node.

| Run | Faults | Events stored | Renewals stored; p99 | Lease record: answered writes, longest gap | Event record: the same |
|---|---|---|---|---|---|
| 13, 145 s | Those of run 12 | 80% | 100%; 51 ms | 261,876; 272 ms | 45,796; 1.8 s |
| 14, 180 s | Those of run 10. The old disk was found damaged, and was rebuilt | 52% | 96.4%; 78 ms | 310,037; 6.7 s | 42,420; 26 s |
| 15, 135 s | The event leader loses power and its disk; so does the next, 6 s after the first is proven again | 73% | 100%; 59 ms | 244,475; 219 ms | 40,349; 9.0 s |

The seeds were new, and the times and machines of the earlier faults were taken from their logs. All four cuts hit followers of the event shard, whereas run 12's one-way cut had hit its leader.
Run 14's drills failed on their renewals, since all power was off. Before that, the lease record's longest gap was 244 ms. The flood's own drill, with under 200 renewals,
missed the lease p99 in runs 14 and 15, at 142 and 126 ms. The table gives the 60,000 agents' figures.

**Finding 13 is fixed.** After each of three pauses, a poll of status once a second showed the woken leader applying within 1.5 s, and caught up within 4 s. In the 3 s after a wake
the shard made 89,000 to 122,000 revisions/s, against 12,000 and 34,000 in run 12. A cut 7 s after a wake left the woken replica in the majority, and cost a gap of under 0.1 s.

15. **Fixed by `6da34a6`, which has not run across machines: a new event leader appended nothing for 15 s, beside a follower that had caught up.** In run 14, events stopped for 20 s in all, until the next change of leader.
    The logs were lost with the power. The [cause was inferred](braking-for-a-slow-follower.md#the-brake-that-slept-for-292-years) from an earlier pause of that replica: its brake slept for good. The fix's test fails without the fix.
    Run 15 had no pause and no such stall; its 9.0 s were the wait for a follower that was behind. Nothing yet replaces a leader that proposes nothing.
16. **Open: after run 13's kill, the event shard made 44,000 revisions/s for 17 s, and 6,000 in its worst second**, while the killed replica replayed its log. That election took 1.1 s and two terms.
    The kills in runs 12 and 14 showed neither. The cause was not found.

| On a busy machine, with eight cores | Result |
|---|---|
| The long form, without the test of an earlier build's files: 46 records, 274,110 answered writes | Passed |
| Random faults, seed 80801, two rounds: 6 records, 57,206 writes | Passed |
| The same on `6da34a6`, seed 80802: 6 records, 51,126 writes | Passed |
| Failovers: 11 faults, three tries each | No failed write. The longest gap was 301 ms, and none was more than 11 ms over the manual's |

`sabotage.sh`, overload and the slow disk were not checked again.

A seventh checker then reproduced finding 15 with real processes on one machine: pause the leader for 4 s with its brake on, then have it lead again. Without the fix, 2 tries of 5 stalled, and
the shard was still down after 60 s. On `6da34a6` none of 50 did. Random faults with seed 90901 and the slow follower's test passed there too: 7 records, 73,767 writes.

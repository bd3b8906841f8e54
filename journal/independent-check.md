# Checking the promises from outside

The checks in `conformance/faults` were written from the requirements and `docs/`, by someone who wrote none of the store.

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
5. **Open:** under a flood an event shard acknowledged nothing for 12 s after its leader lost power, though the election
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

## Repeated on the final code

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

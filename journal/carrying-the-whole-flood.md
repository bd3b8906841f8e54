# From 7,000 to 150,000 events a second

The load throughout is the full-size drill: 60,000 agents and 150,000 events/s, with the store on 24 cores of a virtual machine that
ran nothing else. Rows are single runs. The machine's host had other tenants, and took from 0.1% to 16% of its CPU time away, run by run.

| Step | Events/s | Event write p99 | Lease p99 | What limited it |
|---|---|---|---|---|
| First run, 21e4a62 | 7,028 | 3,359 ms | 10.0 ms | The disk pace. Event replicas were 15% busy on a disk that does 2.5 GB/s. Routers spent 10 cores refusing, in grpc-go |
| gRPC on frames (ba1b727), and pacing patched out | 122,753 | 1,147 ms | 10.6 ms | Showed that the pace bought leases nothing here |
| The pace falls only if a trial blames bulk writes (c0dfd76): `first-working`, 11023be | 139,449 | 532 ms | 7.6 ms | Not known at the time |
| Much the same store at 982cded, with a busier host, two 25 s runs | 77,139 and 105,436 | 1,524 and 1,270 ms | 18.9 and 13.5 ms | The size of a paced step |
| Steps fixed at 1 MiB or more, as an experiment | 150,000 | 350 ms | 10.1 ms | |
| That, and no waiting for the pace | 150,000 | 37 ms | 12.5 ms | |
| Steps that grow on a disk seen to be quick (750106a), three runs | 147,122, 150,000, 150,000 | 204, 15, 14 ms | 8.8, 5.3, 5.2 ms | See below |
| The published runs, c67abc1 | 99,476, 150,000, 150,000 | 1,270, 28, 17 ms | 19.7, 6.0, 6.2 ms | In the first, the host took 11% of the CPU time |
| `first-working` between those, with the same generator | 121,850, 130,565, 150,000 | 897, 913, 21 ms | 10.4, 6.0, 5.0 ms | |

The ranges of the last two rows overlap. The larger step removes one way of falling behind; on a good day `first-working` did not meet it.

## The step that kept itself small

CPU profiles of the event leader showed nothing wrong, because nothing was busy. Our guesses were the governor's trials, the
admission window and the single apply loop. A log of the governor showed one trial in 20 s, at the end. What found it was a
hundred goroutine dumps of the leader, counted by loop: the apply loop was idle in 47, while the disk loop was in
`fdatasync` in 71 and in a paced write in 24. With 1 MiB steps the disk loop was idle in 22 while storing twice as much.

A log append is cut into steps with a sync after each, and a step was about a millisecond of the rate *achieved*. On this virtual
disk a sync takes much the same time whatever its size, so small steps gave a low rate, which kept the steps at their floor of 128 KiB.

| Rule for the step | Result |
|---|---|
| At least 1 MiB | Fast here, but three such steps hold a 125 MiB/s disk for 24 ms. Not tried further |
| A millisecond at the best speed of any recent sync | Failed the model of a capped disk, with a critical p99 of 64 ms: a burst allowance makes a slow disk look quick |
| The same, but at most 4 ms of the rate achieved, and only while no trial suspects the disk | Passes every model unchanged. Kept |

The real disk capped at 125 MiB/s was measured before this change only.

## The generator

At first it took 3.5 cores for the flood and its watcher, and its own lateness had a p99 of 30 ms. It dealt requests out to eight
connections one at a time, so nearly each one started a writer and made a system call, and cost a router a wake-up. Now a
millisecond's requests from one sender, about 50, take one connection (117f2ea): 1.7 cores, or 11 µs to make, send, check and
watch an event, and a lateness of 3 ms. That also eases the routers (from 4.0 cores to 2.5), which is why `docs/performance.md`
states it, and measures etcd and `first-working` with the same generator.

## What was left then

- **The first run on a new machine is the worst.** Its first four seconds stored 73,000 to 138,000/s. Followers used 1.6 cores where later runs
  used 0.9, and a fifth of the leader's profile on such a run was touching new pages. We think that the host backs memory and disk blocks at first use.
- **Delivery sometimes lags** when writes do not: a p99 of 424 ms in a run whose write p99 was 15 ms. We blamed the
  generator's 1 MiB stream window and widened it to grpc-go's 16 MiB (c4ac7b2). Wrong, or not all of it: the next three runs had one of 446 ms. A router
  has one poll of a replica in flight, which leaves little room to catch up at 120 MB/s; that is the next suspect.
- **Two routers cannot refuse four times the flood quickly.** Offered 600,000/s, they answered 517,000/s and stored 81,000, with
  a quiet tenant's p99 of 1 s. Leases were untouched (7.7 ms). With answers taken under one lock (bac595a) and the wider window, they stored 238,000/s, but answered only
  443,000, and the quiet tenant still waited 1 s. Not profiled. We suspect that requests wait in the sockets, where no fair queue sees them.
- **Small flows are dear.** The lease shard takes 4 cores for 6,000 writes/s, and the pod shard 2 for 1,000/s.

## A second look at the bad runs

**The run that stored 99,476/s.** The drill now records the CPU time that the host withholds, second by second. In three runs of one build on one machine, the host withheld
3.5, 0 and 6.9 cores, and they stored 139,506, 149,891 and 142,423 a second. Within a run, long spells of refusals fell in the seconds with 5 to 13 cores withheld.
The other part was the first seconds on a new machine. A system-wide profile had the log's `pwrite` at a third of a core, in the commit path, and allocating page cache was its largest part.
A bulk shard now gives synced pages back, so that they are reused: the mean log write went from 0.70 to 0.47 ms and from 1.65 to 0.85 on two replicas, and from 1.07 to 1.26 on the third (one run each).

**Delivery that lags when writes do not.** We never caught the 446 ms itself on the old code, but made the same shape at will with 240,000 expiring events a second. The router did no catch-up, so the watcher was not slow.
A trace had the feed waiting for the state's lock for 69% of the time: a busy writer gives a reader one step for each of its own, and a step of 400 changes is less than one
lease's expiry. A live feed now takes steps about three times as long.

| 240,000/s offered, one run each, on a shared machine | Stored/s | Delivered/s | Write p99 | Delivery p99 |
|---|---|---|---|---|
| Short steps | 222,057 | 192,732 | 346 ms | 5.5 s and growing |
| Short steps, from a follower when it keeps up | 217,298 | 217,298 | 373 ms | 832 ms |
| Long steps | 175,862 | 175,862 | 799 ms | 860 ms |

The last run had a busier machine, so the table does not say what long steps cost. We kept them because past capacity they refuse events, where short ones let the watcher fall behind without bound.
At 150,000/s on a quiet machine, the delivery p99 went from 6.8 and 7.1 s to 0.4 to 0.5 s with about as many stored, though other changes came between. Feeding from a follower on one machine deserves a second try.

**With compaction and snapshots.** Events that outlive the run give neither anything to do, so `long-rollout` lets them live 10 s. In 420 goroutine dumps of the leader,
the apply loop was at work in 72% and waiting for the lock in 13%, or 65% and 27% once snapshots had begun. It is the limit. Readers could copy values outside the lock, which would need the
arena to move nothing meanwhile; that [came later](taking-work-off-the-apply-loop.md). A 36 s flood that ended before any snapshot had p99s of 13 and 21 ms.

**A late stall spoils the p99 of a 60 s run**, and we found it too late to fix. In the one that we sampled, the log was asleep in the disk's pace in 13 of 20 dumps, and the apply loop idle in 15.
Leases had a p99 of 28 ms in the second before. A trial cuts bulk bytes to 60% for 0.8 s, which at this load alone delays over 1% of a minute's events. `first-working` stalled
near the same second in all three of its runs, so something on the disk may fall due then. There were two causes, found later:
[the pace](telling-a-full-disk-from-a-stall.md), and at that second, [the budget's lookups](the-end-of-the-budget.md).

## With those mended

3f3b862 and 16fe8f5 took turns on a quiet machine, three runs each. The gate held in all. Between them came the new pace, the budget's shortcut, the patient window, and reads and snapshots off the state's lock.

| | Stored/s | Write p99, ms | Lease write p99, ms |
|---|---|---|---|
| `bad-rollout`, old | 149,065, 148,216, 148,667 | 342, 317, 293 | 6.8, 5.7, 5.8 |
| New | 150,000 in each | 13.3, 14.0, 11.6 | 6.2, 6.5, 5.2 |
| `long-rollout`, old | 139,052, 120,207, 137,207 | 692, 905, 668 | |
| New | 150,000 in each | 15.7, 16.2, 14.8 | 7.2, 7.1, 6.8 |

What is left is the host. Over 21 later runs, the gate held in the 13 from which it withheld under one core, and in none of the other eight.

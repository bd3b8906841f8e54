# Sharing a machine's cores and memory without root

## The problem

Twenty-one processes share one machine, and the flood's must not take what the lease shard needs. Cgroups would do it,
but they need root or a delegated tree.

## Cores

Four builds, each run three times in mixed order. The store had 3 cores, far too few for the load of
`keyspace drill --scale 0.5 --duration 10s`, and the generator had others. The machine was shared with other work, at a
load of 70 to 160 on 32 cores, so only large differences mean anything. Every renewal succeeded in every run.

| Build | Lease write p99, ms | Events stored and delivered per second |
|---|---|---|
| No priorities | 52, 52, 43 | 12,500, 13,900, 15,300 |
| **Niceness: normal +5, bulk +10** | 20, 20, 20 | 4,800, 5,600, 6,100 |
| And a 100 µs scheduler slice for critical threads | 22, 17, 16 | 6,600, 4,700, 5,800 |
| And `SCHED_BATCH` for bulk threads | 24, 26, 14 | 7,200, 3,800, 4,100 |

Niceness more than halves the lease p99. On cores this scarce it costs 60% of the events, which is the trade that the
product exists to make. The two scheduler hints (commit 39e960d) showed nothing beyond the noise, and were removed. The
short slice is worth another try on a quiet machine.

Two things about Linux would have made niceness do nothing:

- It belongs to a thread, and Go has started several before `main`. Each process sets all of its own, so one that is
  started by hand gets the same. A test reads every thread's value.
- With autogroups, the kernel divides cores between sessions first. So the supervisor keeps its children in one session,
  and a process that leads its own lowers its autogroup too.

The limits of 4 and 8 on `GOMAXPROCS` do nothing for leases. With 150,000 events/s on 18 cores of a busy machine, the lease p99 was 7.3, 7.6 and 5.2 ms
with them, and 4.3, 6.8 and 4.5 without. Four further pairs, with a critical limit of 4 and of 8, ranged from 3 to 11 ms either way. Limits of 2 and 4 lost events
in one run of two. They stay for what else they save: 3% of the CPU, and on 32 cores 6 MB and seven threads in each process.

## Ten flooded replicas on two cores

Three virtual machines of two cores each held a lease replica and ten event replicas. They got 6,000 renewals and 100,000 events a second for 15 s, and stored
35,000 to 60,000, which varied more from run to run than between most variants. On pinned cores of one machine nothing went wrong (9 ms), so packets and their interrupts are part of it.

| Variant | Lease write p99, ms |
|---|---|
| Niceness 1 | 795 |
| Niceness 10, with commit-only appends, a sync after each paced step and no network pacing | 178 |
| Niceness 10 | 71, 49 |
| Niceness 10, and a 100 µs slice for critical threads | 128 |
| Niceness 10, and `GOMAXPROCS=1` for events | 44 |
| `SCHED_IDLE` | 43, 40 |
| **Niceness 19** (84ee78d) | 40, 40, 42, 40, 42 |
| Niceness 19, with commit-only appends | 73, 38; then 47, 45, 47 against 41, 39, 39 in turns |
| Niceness 19, with no network pacing | 42, 39 |
| Niceness 19, and `GOMAXPROCS=1` for events; for leases; one lease entry in flight | 40; 40; 46 |
| Niceness 19, and events kept off one core | 31, 35, for about a quarter fewer events |

- Ten processes at niceness 10 do outweigh one at 0. So a crowded machine's bulk processes take 19. Others keep 10, since at 19 any busy neighbour starves them.
  `SCHED_IDLE` would starve them more, and gained nothing.
- A leader used to send every follower an empty append for each commit, and get an answer. When another entry is about to carry the commit index, it no longer does (205e884).
- Most variants stop at 40 ms, and that is the virtual machine. At full load its host takes 15% of the time away, and a real-time thread wakes 19 ms late at p99.
  With no flood at all the lease p99 there is 10 to 30 ms. Leaving a core free gets under 40 by using less of the host's allowance, but not to 25, so we did not keep it.
- On pinned cores, `SCHED_BATCH` gave 17 ms where five other variants gave 8 to 9.

## Memory

Equal shares would give each of 15 replicas on 128 GB under 6 GB. At full size pods need 11 GB, and a minute of flood
9 GB, while leases need 35 MB. So shares go by weights that follow those sizes, and a shard takes the least that any of its
machines can give, since followers must hold what the leader admits.

The first weights were fitted to 128 GB alone. Told that it had 24 GiB, the cluster gave the nodes 127 MiB, and the drill
could store only 19,000 of its 60,000. The small shards do not shrink with the machine, so they now have floors. With
those, the full-size drill ran for 60 s until the events shard was near its 1.4 GiB budget, and the peak resident sizes of
all processes summed to 13.5 GiB. The pods shard was about half full, and the default shard empty.

The collector gets room for garbage of a quarter of the live heap in normal and bulk replicas, as much again elsewhere,
and never under 128 MiB; the percentage is set anew after each collection. `GOMEMLIMIT` was rejected on paper: keys and values
are outside Go's heap, where it cannot see them, and a process near its limit spends half its time collecting.

## A thread that kept its priority

Niceness belongs to a thread, so a replica went over its threads until it found no new one. One run of the tests then saw an event replica with a thread at niceness 0.
A thread that is being made has copied its creator's niceness before the kernel lists it. A test that starts 30 threads during the pass showed it in nine runs of ten, and in none under the race detector.

`syscall.AllThreadsSyscall` closes the race, but refuses to work in a program with cgo. A second pass after a delay only makes it rarer. The Go runtime counts a thread before it asks for it,
so the pass now repeats until the kernel has listed that many. The test then passed 40 times of 40.

## The short slice, on a quiet machine

Once six cores carried three times as many events, the lease p99 rose from 9 to 12 ms and missed its gate. We suspected the longer gathering and the shared disk.
But `/proc/PID/task/*/schedstat` showed the lease leader waiting in run queues for 6.6 s while it ran for 5.3. Niceness sets shares, and does not let a thread that wakes take a core at once. A shorter slice does, from Linux 6.12.

The whole store had six cores, with 100,000 events and 6,000 renewals offered a second, for 6 s. Each cell lists its runs.

| | Lease p99, ms | Events a second, thousands |
|---|---|---|
| Niceness alone | 12.0, 12.0 | 62, 85 |
| Gathering for 1.25 ms, not 2 | 11.3 | 79 |
| **A slice of 200 µs for critical threads** | 9.2, 8.9 | 77, 68 |
| That, and `SCHED_BATCH` for bulk threads | 9.4 | 61 |
| `SCHED_IDLE` for bulk threads | 7.5, 8.4 | 56, 26 |
| That, and the slice | 10.5, 9.7 | 67, 27 |

Under `SCHED_IDLE` a quarter of the cores stood idle while events waited for one. With cheaper routers and the slice, four later runs stored all 100,000 at 8.6 to 9.3 ms.
Niceness 19 then gave 9.0 ms and 91,000, and three threads for each bulk process 8.6 ms and 100,000, in one run each. Neither was kept.

Half of what is left is the drill's own: it sent 1% of renewals over 4 ms late, in every variant.

The gate counts the flood's seconds alone, and delivery too. By that measure it is only just held. These are single runs of a later build, in this order.

| | Events a second | Write p99, ms | Delivery p99, ms |
|---|--:|--:|--:|
| 12 s, the machine's first run | 72,000 | 10.0 | **11.0** |
| 40 s, with events that expire after 8 s. No snapshot of events was finished in it | 90,000 | 9.3 | 9.8 |
| 12 s, with three threads for each bulk process | 100,000 | 8.6 | 9.2 |
| 6 s of creates alone, at 32 µs each | 100,000 | 7.4 | 7.7 |

Three threads were thus among the best in both their runs. The next thing to try is to divide the cores among a machine's bulk processes.

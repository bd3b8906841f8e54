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

The limits of 4 and 8 on `GOMAXPROCS` are a judgement, and were not measured.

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

# Stripes

A bad rollout floods one namespace, and Kubernetes needs one order of revisions for each resource. Partitions gave neither. Stripes spread
one shard's keys over many Raft groups and keep the one order. docs/stripes.md says how they work. This has why, and what they cost.

## Two ways to one order

| | Order after committing (kept) | Number before committing (c766336, removed by 1bd7776) |
|---|---|---|
| How | A stripe commits an entry and holds it. The ordering group then commits its revisions | A stripe's leader draws a block of revisions from the ordering group's leader, with no sync, and commits it with the entry |
| Idle put, against 1.45 ms without stripes | 2.6 ms | Not measured on a quiet machine. On a busy one, an idle list took 390 ms |
| 150,000 events/s at 700 Mbit/s: write p99 | 74 and 65 ms, and a starved run (below) | 446, 81 and 24 ms. The first refused 2% |
| Cores for events on each store | 1.7 to 2.1 | 1.8 to 2.5 |
| Of 8 watches under 6,000 writes/s, those that went on when two of a stripe's three replicas died | **8** | **0** |
| When all three died | 0 | 0 |

Under load the two cannot be told apart with three runs each. The difference is a stripe that loses its quorum. A block that was drawn may yet
be committed, so no watch can pass it until the stripe returns. A committed entry that has no revision is simply left out, and one that has a
revision can be read from any survivor. The prototype was also not safe across a change of the ordering group's leader, which needs a fence and a sync
for each range of blocks. The rig's columns are from commits half an hour apart.

## What stripes buy, and cost

Three stripes against one group, on [the rig](the-rig.md): three stores of 4 cores, on an otherwise idle 32-core machine, three runs each (5340cd0, 70bebe6).

| Load | One group: stored per second, write p99 | Three stripes | Cores on each store |
|---|---|---|---|
| Events and leases, 700 Mbit/s | 139,400 and 138,600; 234 and 224 ms | All 150,000; 74 and 65 ms | 1.5 against 2.1 |
| The same, in the run whose host withheld half of the CPU | 70,200; 322 ms | 33,200; 2 s | |
| Twice the flood, 1 Gbit/s | 190,000 to 192,500; about 190 ms | 249,000 to 260,000; 408 to 483 ms | 1.3 against 2.0 |
| The whole rollout, 1 Gbit/s, seeds 1 to 3 | 138,700, all, all; 606, 132 and 67 ms | All, all, all; 96, 123 and 91 ms | 2.2 against 2.7 |

| Idle, in ms | Put | Until watched | Get | List |
|---|---|---|---|---|
| One group | 1.45 | 1.5 | 0.6 | 0.66 |
| Three stripes | 2.6 | 2.9 | 0.9 | 1.95 |

The lease gate held in every run but the starved ones. Stripes even out the links: one group's leader sent 82 MB/s and a follower 6, where each store now sends about 47.
They cost CPU, because every replica syncs and sends batches a third of the size, and the ordering group takes about half a core in all.

**So stripes are the default only from five machines on.** On three machines with 1 Gbit/s they tie, for a fifth more CPU, and lose when CPU is short.
On more, one group would leave the other machines idle.

Partitions stored more: 23,000 events/s for each two-core machine, against 14,600, and [2.5 million in all](scale-out.md#the-runs-with-partitions). But that took clients
which sent each namespace to its own port, and namespaces chosen to spread evenly. Through unified ports they stored 7,500 for each machine.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Where do local revisions become the shard's? | Nowhere. A stripe holds an entry until it has its revisions, and only then runs it | Running first and translating, in every comparison, page, event and compaction |
| How many revisions does an entry get? | One for each command, so a failed comparison leaves a gap | Counting real changes, which needs the entry run first. Kubernetes already sees gaps, from other resources |
| How does a follower learn its revisions? | Directives are copied into the stripe's later entries, so its log replays alone. One that is asked for more pulls them | Every replica following the ordering group: three streams for each stripe, even when idle |
| How do leases end, and ranges get deleted? | As directives, at one revision in all stripes | Copying each lease into each group, as partitions do |
| What of a stripe that is down meanwhile? | It is marked as away, and owes the ends of leases, which get later revisions when it returns | Giving it revisions that nobody can read, which would stop every watch |
| How does a router know that it has missed nothing? | The ordering group says which stripes changed, and through what revision | A heartbeat from every stripe to every router |
| The ordering group recovered from an old disk? | Every stripe is told to stand down, and restarts from its most current log | Letting them run on: one replica may have used revisions that the ordering group has forgotten, and another not |
| A stripe recovered from an old disk? | It rejoins under a new epoch. Its old directives are void, and every client lists afresh | Reusing its revisions for other writes |

## What went wrong

- **The merged feed read one page at a time.** At twice the flood 283,000/s were stored and 162,000/s delivered. Reading 4 MiB ahead cured that on three stripes.
- **On virtual machines it fell behind again, twice.** A watcher that had to catch up got 22,000 events/s: each page began afresh, with two round trips, and threw away what
  it had read ahead. Catch-ups now keep their place, as the feed does. Then, on 18 stripes, one watcher got half of 300,000 changes a second, since the slowest stripe's
  round trip limits all. With 32 MiB ahead it got them all. The runs on 9 and 60 machines in docs/sizing.md came before that.
- **Two runs on nine machines broke the lease promise**, with p99s of 537 and 1,319 ms. In both, one machine made the whole load and sent it to routers on two others. With three
  generators, each beside its router, the same stores gave 55 ms. We suspect that machine's tunnel, but did not prove it.
- **Batches and credit followed the first commit**, though a write is answered after the second. Both now follow the answer.
- **Pacing a stripe's reports** to the ordering group, to save its syncs, changed nothing that we could measure, and was dropped.
- **Once, all three stripes' leaders ended on one store**, and the whole rollout stored 141,000/s. That did not recur in nine runs. In the starved one, two ended together because a leader left a disk that seemed slow, which may be the cause.
- **The differential test cannot compare revisions as they are.** It renumbers both sides by their changes.

## What the simulation covered

1,500 seeds passed, with 94,249 writes, 3,363 emptied disks and 3,116 disks put back from old copies, among the stripes and the ordering group.

## A million a second, and a flood that outlasts its TTL

| 80 two-core stores, 75 stripes, 1,040,000/s offered for 30 s | Stored a second | Write p99 |
|---|---|---|
| As planned then: the ordering group's replicas each beside two of stripes | 734,000 | 2.0 to 2.5 s |
| Those stripes moved off by hand | 1,012,000 | 0.8 to 1.4 s |
| The planner does that itself (5e81e40). Three of the 16 reports were too large to fetch | 825,626 for the other 13, which is as much for each | 1.07 s |

In the first run the stores that we sampled were up to 60% idle, while the machine of the ordering group's leader had 3% left. That run was also the first on those machines, whose memory was
cold, so we cannot give the whole gain to placement. Alone on its machine the leader still left only 11%, so we expect about 85 stripes of two-core machines to be the most.

On nine stores, letting batches gather for 8 or 12 ms in place of 4 stored 130,000 and 133,000 against 129,000 (one run each). Writes already took 90 ms there, so batches were large anyway. Not kept.

The earlier 15-minute run used a TTL of ten *seconds*, which says nothing about memory. With ten minutes, on 26 machines of 4 cores, all 135 million events were stored and delivered inside the lease gate.
Memory rose for ten minutes and was then flat. That build still had the [allowance for stalls](credit.md).

The runs that the manual had before: 9 stores with a power cut, 130,500/s at a lease p99 of 52 ms; 60 stores, 497,000 of 504,000 and 889,000 of 1,008,000, the latter with delivery 18 s late.

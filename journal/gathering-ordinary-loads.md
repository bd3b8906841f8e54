# Gathering ordinary loads

**Problem.** With stock clients at 2,200 events a second, 6,000 nodes and their pods, Keyspace took 3.8 cores, three quarters of etcd's. The aim is two fifths.
[Where six cores go](where-six-cores-go.md) guessed that most writes had a commit each.

**Method.** Counts and profiles are from a busy machine, with the store on three cores and the generator on two: `perf record -g`, and each process's switches and system calls from `/proc`.
A follower makes three writes for each commit (the log, the witness and its answer), which is how we counted commits. Answers to heartbeats make that count somewhat high. Cores and latencies are from a quiet machine, with `scripts/compare-drill.sh`.

## Where the time goes

The machines neither compute nor wait for a disk. They wake up. In the ordinary load, running the writes is a sixth or less of a follower's time.

| Share of samples, before any change | Lease follower | Event follower | Event leader | Event routers |
|---|--:|--:|--:|--:|
| Writing and syncing the log, and then answering | 43% | 41% | 12% | |
| Go's monitor thread and scheduler | 28% | 15% | 13% | 13% |
| Taking messages, and what each at once leads to | 17% | 22% | 31% | 37%, from clients |
| Applying, and a leader's answers | 8% | 17% | 11% | |

The first column was sampled by process, which overstates switches. A lease follower switched threads nine times for each commit, where the message, the write and the flush need three.
All processes together spent about 2 ms on a commit of the lease shard, whether it held one renewal or ten.

## Round 1: the estimate forgot too soon

[A batch waits](fewer-commits.md#gathering) for as many writes as overlapped during the last one. At 600 renewals a second, most overlap with none unless batches wait, and one batch without an overlap ended the waiting.
Gets had a like fault. The first after each round was the only one open, so it counted as a lone reader and ended the batch.

Both estimates now follow a rise at once, and a fall by a sixth with each batch. Normal and bulk shards also get 2 ms of leisure while their commits are quick, as critical ones did.

| By itself | Before | After |
|---|--:|--:|
| The slow fall: commits for 600 renewals, in the model | 471 to 525 | 348 to 372 |
| That on real processes, and the three replicas' cores | 530, 0.77 | 366, 0.47 |
| That, and the lone reader: commits for 2,200 events | 460 | 340 |
| Leisure: the same | 340 | 220 |

The last three rows are one run each, and the machine's load changed between them.

**What it costs.** These are ms for a call on a normal shard, with both builds running at once and taking turns. They had 3 ms of leisure, which the last row made us cut to 2.

| Callers | 1 | 2 | 4 | 16 |
|---|---|---|---|---|
| Put, and again at once | 1.52 → 1.39 | 1.69 → 1.43 | 1.43 → 1.39 | 2.43 → 2.29 |
| Get and put, and again at once | 2.44 → 2.56 | 2.50 → 2.56 | 2.63 → 2.50 | 3.33 → 3.22 |
| Put, and again after a random millisecond | 1.65 → 1.55 | 1.48 → 1.67 | 1.76 → 2.23 | 2.24 → **4.09** |

Callers that pause look like calls on their own schedules, and wait as those do. Ending the wait at four fifths of the estimate would help them, but split callers that do not pause into two groups. We did not build that.

## Round 2: what one commit releases

- **Swaps come in a burst after their gets.** So the count of writes was reached at once, and a short batch alternated with a long one. A batch now also waits for the reads that are gathering. On busy cores this showed no gain by itself.
- **Each batch of gets had a goroutine and a write to its router.** Those that one commit releases now share both. The event leader's writes fell from 3,260 a second to 2,310 and 2,640, and its cores from 0.32 to 0.29 and 0.30.

## Round 3: tried, and not kept

| Trial | Gain by itself | Why not |
|---|---|---|
| Tell a follower of a commit at once only if reads wait there (`trials/asked-commits.patch`, which fits 2c095bb8) | Followers' reads fell by a third, and their cores by an eighth, on quiet shards. All processes: under 2% | Once batches gather, the next entry mostly carries the news. And a replica that is cut off would lack the last 50 ms of writes in its serializable reads |
| A timer slack of 1 ms in replicas, not 0.3 | Switches: 42,200 → 34,800 and 34,600. Cores: 2.21, 2.11 → 2.21, 1.95 | See the next row |
| 3 ms, for Go's monitor alone | Switches: 31,300 and 32,100. Cores: 1.98, 1.95 | A process on one thread is deaf until the monitor has looked twice. With syncs of 2 to 4 ms, as many cloud disks have, a leader would be so nearly always. We reasoned that, and did not run it |
| Bulk processes in `SCHED_IDLE` | Lease p99 14 ms against 29, in one noisy run each | The flood stored two fifths less |

Weighed, with estimates from the profiles:

| Option | Would save | Why not |
|---|--:|---|
| Routers hold calls until just before the leader's next entry | 3 to 10% | A router needs a timer for it, whose wake-up costs what two arrivals at the leader do |
| The spare follower gets its entries late | 6% | It is what hides one slow sync |
| Direct, synchronous writes for small entries | 4% | |
| No second read after a short one | 2% | Go's poller forgets readiness between calls, so an arrival could be missed |

## On a quiet machine

The builds took turns, three times each, with floods of 10 s and seed 1. Figures are in the order of their runs, and no answer was wrong. Each run of `stock-ordinary` and `rollout` in the second sitting held the gate.

| Second sitting: all that was kept | eaded514 | 2c095bb8 |
|---|---|---|
| `stock-ordinary`: the store's cores | 3.9, 3.8, 3.8 | 3.1, 3.3, 3.2 |
| Of those: events; leases | 1.9; 1.2 to 1.3 | 1.4 to 1.5; 1.0 to 1.1 |
| A get and swap's median, ms | 7.6, 6.8, 6.5 | 7.3, 8.9, 9.0 |
| Lease p99, ms | 6.4, 5.2, 5.0 | 5.9, 6.2, 6.2 |
| `rollout`: thousands stored and delivered a second | 132, 146, 125 | 150, 150, 143 |
| p99 to write, ms | 420, 317, 383 | 270, 160, 487 |
| p99 to deliver, ms | 1,114, 350, 774 | 598, 187, 2,023 |
| µs for an event | 74, 65, 70 | 64, 61, 66 |
| The generator's own p99 of lateness, ms | 116, 48, 90 | 53, 21, 124 |
| Cores withheld | 0, 0.2, 1.6 | 0.1, 0, 1.0 |

| First sitting: round 1, with `asked-commits.patch` | 5d4dfacb | With them |
|---|---|---|
| `stock-ordinary`: the store's cores | 4.1, 3.9, 3.8 | 3.0, 3.0, 3.0 |
| `stock-six`: thousands stored a second, of 60 | 11, 32, 28 | 23, 35, 28 |
| Lease p99, ms | **44, 12, 13** | **18, 15, 14** |
| Cores withheld | 2.5, 0, 0 | 0.6, 0.4, 0.8 |

So the ordinary load takes a sixth less, which is about three fifths of the 5.1 to 5.3 cores that etcd took on an earlier day. The first sitting's 3.0 suggests that the patch gains more on idle cores than it did on busy ones. The sittings had different machines, so that is not shown.
`stock-six` gained nothing that its noise lets us see, and was not run again after round 2.

## What stands in the way

- **Two fifths of etcd's CPU, or 2.1 cores.** The lease shard takes 1.0 for about 350 commits a second, and its gate of 10 ms allows few less. Events take 1.5, of which routers and the leader's intake have over half, at four writes to sockets for each event.
  A wake-up costs these machines 20 to 30 µs, so the 30,000 or so switches a second that we counted on busy cores make 0.6 to 0.9 cores before any work. A follower needs three for a commit and makes nine.
  The next step is a sync that blocks no thread, which would remove the monitor's four without making anybody deaf.
- **60,000 events a second on six cores.** Leases, pods and nodes take 3.2 to 3.6 of them, and 0.8 are idle or in interrupts. The flood would need 3.5 at 58 µs, and gets 1.5 to 1.9.
  On full cores the lease shard's commits take over 3 ms too often for any leisure, so this work gave it nothing there.
- **The lease gate on six cores.** The p99 is 12 to 18 ms. The generator itself sends its slowest hundredth of renewals 3.7 to 4.5 ms late, which counts. We did not find the rest.
- **The rollout's p99** rises and falls with the generator's lateness in all six runs, at four to eight times that. So the client machines' cores, which it shares with the routers, are still the limit.
- **Encrypted values** were not worked on.

## The flood

A profile at 34,000 stored events a second, on three cores, is as flat as [before](what-a-router-spends.md). No function has 8% of a router's samples, and nothing in it looked removable.

| | Cores | The largest parts |
|---|--:|---|
| Routers | 1.15 | System calls 15%, packing 15%, unpacking 9%, copying 6%, the cipher 5% |
| Leader | 0.58 | Applying 21%, taking writes 15%, the feed 9%, fresh memory 8%, gets 6% |
| Each follower | 0.26 | Applying 37%, fresh memory 17%, the log 13% |

## Round 4: a sync that blocks no thread

Before building that, we measured the most that it could gain. A trial build made the log's write, its sync and the witness's calls without telling Go's scheduler, so that they never wake the monitor.
That is unfit to keep, since a stuck disk would stop the process at its next collection. But it has none of the wake-ups that `io_uring` would add.

The load was half the ordinary Events and pods, with all 6,000 nodes, on three cores of a busy machine. The builds took turns.

| Cores | As it is | With no monitor |
|---|---|---|
| The whole store | 2.28, 2.28 | 2.15, 2.31 |
| The lease shard | 0.97, 1.00 | 0.83, 0.94 |

So it could save a tenth of the lease shard, and at most 6% of the store, where the aim needs a third. Containers also often forbid `io_uring`. We did not build it, nor take `trials/asked-commits.patch`, whose gain was under 2%.

| Share of all the store's samples | |
|---|--:|
| Reading and writing sockets | 19% |
| The log's goroutine, of which the sync is 10 | 19% |
| Go's scheduler and its poller | 16% |
| Go's monitor | 11% |
| Applying, and the leaders' answers | 6% |

What is left is the number of commits, and each fewer is paid for in delay.

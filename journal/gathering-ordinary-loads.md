# Gathering ordinary loads

**Problem.** With stock clients at 2,200 events a second, 6,000 nodes and their pods, Keyspace took 3.8 cores, three quarters of etcd's. The aim is two fifths.
[Where six cores go](where-six-cores-go.md) guessed that most writes had a commit each.

**Method.** Counts and profiles are from a busy machine, with the store on three cores and the generator on two: `perf record -g`, and each process's switches and system calls from `/proc`.
A follower makes three writes for each commit (the log, the witness and its answer), which is how we counted commits. Cores and latencies are from a quiet machine, with `scripts/compare-drill.sh`.

## Where the time goes

The machines neither compute nor wait for a disk. They wake up. In the ordinary load, running the writes is under a sixth of a follower's time.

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
| Tell a follower of a commit at once only if reads wait there (`trials/asked-commits.patch`) | Followers' reads fell by a third, and their cores by an eighth, on quiet shards. All processes: under 2% | Once batches gather, the next entry mostly carries the news. And a replica that is cut off would lack the last 50 ms of writes in its serializable reads |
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

## The flood

A profile at 34,000 stored events a second, on three cores, is as flat as [before](what-a-router-spends.md). No function has 8% of a router's samples, and nothing in it looked removable.

| | Cores | The largest parts |
|---|--:|---|
| Routers | 1.15 | System calls 15%, packing 15%, unpacking 9%, copying 6%, the cipher 5% |
| Leader | 0.58 | Applying 21%, taking writes 15%, the feed 9%, fresh memory 8%, gets 6% |
| Each follower | 0.26 | Applying 37%, fresh memory 17%, the log 13% |

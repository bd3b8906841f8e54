# The leader's window

## The problem

A fair queue helps only if the backlog is in it. Whatever has reached the leader is served first come, first served, so the leader
must hold enough to keep group commit efficient and no more. That is about 100 KB on a slow shard with a 0.2 ms disk, and 15 MB on a fast
one with a 50 ms disk. The known trap is that a smaller window makes smaller batches, which look like lower capacity.

## First version: mean latency against max(15 ms, 3 × idle latency)

In the model (`window_test.go`) the trouble was all in estimating the idle latency.

| Estimate | Failure |
|---|---|
| Least round, reset at a floor of 128 KiB | On a slow shard the floor is itself 14 ms of queue: 44 ms latency for a 15 ms target |
| The same with a floor of 32 KiB | One lucky sync on a 50 ms disk set it too low: 79% of capacity |
| Smoothed, starting from the first round | The first round is under load: 28 ms |
| Starting from zero, raised only by nearly empty rounds | 87 to 100% of capacity. Shipped |

## It ratcheted down after all

The model had no scheduler. On a machine at load 95, with the event shard at nice 10, three clusters ran side by side, each offered
400,000 events in 20 s:

| Smallest window | Stored | Quiet tenant's p50 |
|---|---|---|
| 32 KiB | 61,887 | 122 ms |
| 256 KiB | 186,873 | 177 ms |
| 2 MiB | 347,181 | 196 ms |

Closing the window cost four fifths of the throughput and bought little, because the delay was waits for a core, not queue. We saw two
causes and changed both at once, so we do not know their shares.

- The mean was over the target whatever the window. It now goes by the *best* of six rounds: a queue delays them all, and noise only some.
- It grew only when the leader held a quarter of it. With slow routers most of a window is in transit. It may now be 16 times what the
  leader holds.

Side by side again at load 76: 306,730 stored, against 368,212 with the 2 MiB floor. A higher floor was rejected, since 2 MiB is
100 ms of queue on a shard that does 20,000 writes a second, and a quiet tenant is promised 50.

An idle lease shard's window then crept up to 8 MB, one hiccup at a time, ready to swallow a flood. An unused window now closes by 2% a round.

## A quiet tenant waited 150 ms behind a window that aimed for 15

With three event replicas on one core, the quiet tenant's p50 was 45 ms and its p99 150. We expected to find that time in the sockets. A log of
every round showed it in the leader: the window swung between 0.7 and 5 MB, since one good round opened it by a quarter, it took six bad ones in a row to close it,
and routers heard 40 ms late. The *best* round was 15 ms, and the mean 28.

Fixed windows, changed every 3 s in two runs, gave the trade-off. The ranges are wide because fresh memory is dear on this machine (below).

| Window | Stored/s | Quiet p99 |
|---|---|---|
| 128 KiB | 28,000 to 34,000 | 12 to 25 ms |
| 512 KiB | 42,000 to 80,000 | 16 to 56 ms |
| 1 MiB | 55,000 to 60,000 | 45 to 75 ms |
| 2 MiB | 55,000 to 64,000 | 80 to 115 ms |

| Change | Result |
|---|---|
| Follow the mean of six rounds, gently, to 15 ms | Quiet p99 70 ms |
| To 9 ms (7c16290) | 44 ms in one run. In another the p50 was 340 ms for seconds. In a third, stalls of the disk closed the window to 46 KiB |
| Count a write's wait before the leader reads it, and take a mean over twice the best round for stalls (514bf04) | We never caught the 340 ms in a log. It is what a window of 16 times the leader's holding gives, so we think that the queue was in the socket |
| The same on three machines 3 ms apart | **Stored fell from 150,000/s to 79,000 and 42,000**, with everything half idle. There a write takes 8 ms under any load |
| The 9 ms rule only where some entry has committed in 1.25 ms (d09526d) | The 340 ms came back, so the socket was not its cause, or not the only one. And a flood that fitted was still refused, beside two snapshots or on two near machines |
| One nearly empty round may at most double the idle latency (b1e3411) | It had set it from the loaded rounds around it. Not seen again under a tenfold load |
| The 9 ms rule only while a router refuses three quarters (f4fabe3), entered in one step, and only on one machine (633acd3) | Quiet p99 of 47, 48, 48 and 93 ms in four runs under a tenfold load. But offered 900,000/s, a shard that had stored 250,000 twice stored 105,000 once, refusing 76%: the rule's own refusals seem to have kept it in force |
| No such rule (7dee88e). **Kept** | The quiet tenant's 50 ms is missed |

We first blamed the same latch for a run on three machines. That was where the leader happened to be, and the old code did as badly there.

To let go when throughput falls, the rule needs to know what the shard can do without it. A flood that is tenfold from its first second never shows that, and on one core the rule
costs 15 to 25% by itself, less than capacity drifts. What might work is a leader that lets a quiet tenant's writes pass its queued batches.

One rule for all disks failed the model of a slow disk at each of three gains, so the old rule still governs those.

The model's tests turned out to pass by their seed. Over 16 seeds, the old window used 23 to 83% of a starved shard, where the test asks for 50, and
took 26 to 76 ms on a 10 ms disk, where it asks for 60. Letting probes refine the idle latency brought the second to 44 to 53 ms. The first stayed
a lottery through several attempts, and for an hour we kept a variant only because it passed. Two rules ended that: slow and uneven rounds at a small window
set the idle latency, and a window that a slow disk has closed doubles. The starved shard now uses 65 to 89%. Probing again soon after a surprise ran away to 700 ms: the
rounds just after a probe are quick, and open the window.

**Touching fresh memory takes 33 to 58% of an event replica's CPU here**, about 7 ms for a huge page, most likely because the host backs a page at its first use.
That is most of the quiet tenant's tail on one core. We also take it for the reason that capacity drifts between 50,000 and 80,000 a second within a run.

## A collapse of capacity

In one of three runs of `events-no-quorum` the shard came back storing 20,000 events a second on idle cores, and every write took 2 s. The collapse was most likely
[the disk's pace](telling-a-full-disk-from-a-stall.md), which a trace later caught doing the same. The 2 s were the window's: it closed by 15% a round after six bad rounds, and a round lasts as long as a write.
Two rounds at four times the target now cut it to what the shard stores in twice the target.

## A window that refused a flood which fitted

In `long-rollout` the window fell from 30 MB to 2 whenever commits passed 15 ms for a moment, and the shard then stored 100,000 a second with its apply loop part idle.
Closing a window never makes a write quicker: it moves the wait to a router, where a quiet tenant can pass. That is worth throughput only under real overload.

Routers now report the cost that they refuse. A bulk shard's target is 15 ms times stored over refused, from one to three times. We had been burnt by a switch on the same
signal, which latched. This one is continuous, and its tight end is the old rule, so it cannot do worse than that did.

| Most patience | 60 s rollout, p99 (18 cores, busy machine) | Quiet p99 in `overload`, with its 12 s at 1.3 times capacity |
|---|---|---|
| 5 times (fb9f22b) | 122 ms, before the apply loop was freed of its lock | 332 ms |
| 3 times. **Kept** | 43 ms | 187 to 350 ms |

**The cost is a quiet tenant's latency under mild overload**, which had been about half that. A lull also let a patient window grow to 22 MB on a shard that stored 35 MB a second,
so it now stops at four targets' worth.

## The quiet tenant's 50 ms, again

On one core, rounds take 7 to 60 ms at one and the same window. We suspected fresh memory, and eight Go threads to a process spinning on one core. Neither is it.

| Change, in the tenfold load | Stored, of capacity | Quiet p99 |
|---|---|---|
| None | 91% | 145 ms |
| Events expire after 10 s, so memory is reused | 84% | 229 ms |
| Two threads to a replica | 92% | 125 ms |
| And the mean held to 10 ms while routers refuse two thirds | **74%** | 87 ms |
| A flow with credit may pass a full window, into half the reserve (c373eac) | 83% | 151 ms |

Each is one run on a busy machine. The last took the typical second's median from 40 ms to 35, and its p99 from 90 to 87, so it was removed. The fourth shows that, on this machine,
80% and 50 ms cannot both be had from the window: a write that is in the log cannot be overtaken, and the log must hold 20 ms of work to keep that core busy.

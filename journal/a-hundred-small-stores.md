# A hundred small stores

## The question

From 3 to 12 one-core stores on one machine, the rate grows 2 to 2.7 times, and then the generator and its routers fill the other 20 cores.
So that machine cannot say **whether 99 one-core stores carry 80% of 99/12 times what 12 do, or what stops them.**

The smallest cluster that can say has those 99, eight machines of two cores for the leases and the ordering group, and clients enough for about 300,000 Events a second, which the largest cluster's runs put at 20 machines of 8 cores.
The 12 run first, on a small part of it.

## The first runs, of 4dea1fa1

Each row is one run of `events-and-leases` for 16 s, with TLS. Each client machine has two event routers, and watches its own flood. No answer was wrong, and every renewal was stored.

| Stores | Stripes | Routers | Offered/s | Stored/s | Write p50; p99 | Timed out | Lease p50; p99 |
|--:|--:|--:|--:|--:|---|--:|---|
| 12 | 12 | 8 | 100,000 | 99,000 | 295 ms; 1.0 s | 0 | 8 ms; 87 ms, and 22 to 25 on three of the four clients |
| 12 | 4 | 8 | 100,000 | 96,000 | About 200 ms; 0.9 s | 0 | 19 to 60 ms at the p99, by client |
| 99 | 99 | 40 | 700,000 | **148,000** | 2.7 s; 6.5 s | 319,000 | 26 ms; 138 ms |
| 99 | 99 | 40 | 200,000 | 184,000 | 606 ms; 3.8 s | 4,600 | 26 ms; 94 ms |
| 99 | 33 | 40 | 400,000 | 342,000 | 725 ms; 3.4 s | 70 | 30 ms; 108 ms |

The best is 42% of linear. I had expected the ordering group to be the limit, but its leader's two cores were three quarters full.

**The limit is the packets that a leader exchanges with each router.** Every stripe leader's machine was full at 10,000 Events a second from 40 routers, where it had carried 24,000 from 8.
The replica had 31% of the core, the machine's network tunnel 40%, and the host withheld 26%. Followers' machines were mostly idle.
The lease leader's two cores were nearly full for the same reason, at 6,000 renewals a second, and that broke the promise of 100 ms.

A last run destroyed five stores of different stripes, in a flood of 150,000 a second. Four were replaced within 25 s of `heal_after`, and the fifth was still moving when the run ended. No renewal failed, but their p99 was 117 ms.
As healing began, Events waited for up to 5 s and `status` called the shard down for 10 s. Otherwise `status` answered in 0.5 s.

## The lease leader among 40 routers

Packets between namespaces of one machine are nearly free, so only separate machines can say **which of the lease leader's packets are worth saving.** Five stores of two cores and 20 clients of two, with no flood, are enough.

Each row is three alternating runs of 10 s, at 6,000 renewals a second. The leader's host withheld from 2 to 44% of its time, which decides more than any option does.

| Option | Write p99, ms | Delivery p99, ms |
|---|---|---|
| The leader feeds all 40 | 84, 110, 59 | 110, 122, 72 |
| **Followers feed them** | 75, 50, 63 | 85, 56, 72 |
| That, with 4 ms between a feed's pages | 63, 103, 157 | 66, 120, 147 |
| That too, with 5 ms between commits | 102, 69, 51 | 118, 91, 63 |

That alone would not justify a change. But in two pairs of runs of [the largest cluster](the-largest-cluster.md), with 32 routers, the second row took the lease leader from 1.16 and 1.17 cores to 0.72 and 0.70.
So followers feed a critical shard that has over eight routers. A follower that stalls then delays its routers' watches for up to 1 s, which only the leader's stall did before.
What is left is one packet for each renewal and nearly one for each answer: a router has only 150 renewals a second, so it has nothing to send together.

## With a pace for each router, at 360a9e1e

A stripe's leader now tells its routers how often to send, and gets and feeds go to followers. These are again single runs, on other machines, whose hosts withheld about half as much from the clients.

| Stores | Stripes | Offered/s | Stored/s | Write p50; p99 | Timed out | Lease p99 |
|--:|--:|--:|--:|---|--:|--:|
| 12 | 4 | 140,000 | 69,000 | 301 ms; 1.5 s | 0 | 34 ms |
| 99 | 33 | 150,000 | All | 148 ms; 287 ms | 0 | 67 ms |
| 99 | 33 | 400,000 | 396,000 | 270 ms; 1.4 s | 0 | 92 ms |
| 99 | 33 | 700,000 | **527,000** | 913 ms; 3.1 s | 69 | 98 ms |

That is 93% of linear against this run of 12 stores, but 65% against the earlier 99,000, which is the fairer figure for what 12 can do. I do not know why 12 did worse here: one slow machine holds back all four stripes, and they were overloaded further.
The lease promise held in every run, and the gate of 25 ms in none. Leaders' machines still fill first.

## The default plan, with the whole rollout

Those runs had placements written by hand, and no pods. The next question is **whether the plan that an operator gets for 100 small machines carries the whole rollout, and heals without stalling it.**
It takes 20 stores of two cores, 80 of one, and 16 clients. A thousand machines are worth starting only if this holds.

All three runs were of 788436a2. The first two had no flood: I gave the drills too little time to store their objects, and then a bug refused those.

1. Five stores were destroyed, and every group was whole 10 s after `heal_after`. But **healing had put a stripe beside a replica of `nodes`, and cut that shard's budget from 3.2 GiB to 350 MiB.**
2. So the second run's Nodes were refused. With three more stores dead, `status` took 1.7 s, where it had taken 0.2 with none.
3. The 92 that were left got a new plan, with 25 stripes of events and 14 of pods. The lease leader's machine and two others were destroyed at 44 s.

| Seconds | Events stored/s | Their p99 | Lease p99 |
|---|--:|--:|--:|
| Before the deaths | 146,000 | 0.7 s | 63 ms |
| The twelve around them | 144,000 | 1.2 s | 232 ms |
| Until healing began | 149,000 | 1.8 s | 43 ms |
| **While it ran** | **102,000** | 3.4 s | 79 ms |

Every renewal was stored, with a p99 of 73 ms over the run, and three records of calls were clean.

**Healing's stall was not where I had looked for it.** After the earlier runs we had blamed the newcomers' copying, and changed their placement. This time I had `top` of machines that healing did not touch.
Their supervisors took up to half the core, nearly all in the kernel, and grew from 40 MB to 190. I first suspected the parsing of the cluster file, which turned out to take 5 ms and 2 MB.
The clue was that only supervisors beside replicas with data had grown. At each change of the file, a supervisor asks whose log each folder holds.
It did so by reading the log as nobody's and taking the name from the error, and that error sent it on to the next segment. **So each step of any move had every machine read all its logs.** It now reads one header.

## From 3 to 12 stores again

`scripts/scale-drill.sh` gives four routers 13 cores and the generator 7. In one run on a quiet machine, three stores took 108,000 Events a second, and twelve in four stripes 294,000: 2.7 times. Twelve stripes took 275,000.
The twelve were offered 540,000. Routers used 11.8 of their cores, much of it to refuse the rest, while each leader used 0.65 of its one. So the script now offers 380,000. Its first runs had about half their cores withheld, and show nothing.

**All routers often chose the same follower.** In profiles from 92 small stores, one stripe's follower used 880 ms of CPU in 5 s, as much as a leader. Another used 210 ms, and served no read.
Each router kept the follower that had been ready first. Routers now take followers by their place in the file. The gain was not timed.

**Not kept: fewer polls for changes.** Only a flood's stripes have a pace, and in those profiles the ordering leader of pods used as much CPU as that of events.
The commit "Poll stripes for changes less often as routers multiply" paused 0.5 ms for each router beyond eight. I gave four routers the pause of 32, with 1,000 pod writes a second on four stripes and four busy cores.

| Two runs each, in turn | Packets/s | Cores | Delivery p99 |
|---|---|---|---|
| Without | 57,000; 71,000 | 2.9; 2.9 | 99; 77 ms |
| With | 49,000; 52,000 | 2.9; 2.9 | 143; 113 ms |

It may still pay on machines where packets are dear.

## Twelve and 99 again

Those profiles also showed that all routers often used one follower of a stripe, which is mended. So the first question is open again, and the figure for 12 stores rests on two runs that disagree. This time each size runs three times.

| Stores | Offered/s | Stored/s, at 1da6c463 | Write p99 | Lease p99 |
|--:|--:|---|---|---|
| 12 | 130,000 | 125,000, all, 127,000 | 0.3 to 0.6 s | 44, 46, 65 ms |
| 99 | 855,000 | 528,000 | 3.7 s | **111 ms** |
| 99 | 700,000 | 587,000, 617,000 | 2.3 to 2.5 s | 64, 92 ms |

The percentiles lack one client, whose reports I failed to fetch. In the last two runs its lease p99 was 226 and 311 ms, and its own generator was 72 and 151 ms late.

Both sizes gained, and the smaller gained more, so **99 stores now carry 50 to 59% of linear.** The limit has moved. Stripe leaders' machines had from 4 to 47% of their core idle, and the ordering leader's two cores only 10%.
The hash gives every stripe the same share, so the leader whose host withholds most sets the rate. Next I would give the ordering leader four cores, and have a leader that is short of CPU give way to an idler follower.

## After gets by key

Since then gets go to a stripe's leader, stripes push their changes, and the ordering leader answers fewer questions. On one machine those changes pull both ways, so only the same 12 and 99 stores can say **whether they now reach 80% of linear.**

They do not. These are three runs of 16 s each, of bbf081b1, with two event routers on each client. Two clients' reports were too large to fetch, which I saw only after I had released the machines. So the rates are those of the others, scaled up from 2 of 4 and from 18 of 20.

| Stores | Offered/s | Stored/s | Write p99 | Lease p99 |
|--:|--:|---|---|---|
| 12 | 130,000 | 102,000, 127,000, 114,000 | 1.1 to 1.7 s | 70, 29, 33 ms |
| 99 | 700,000 | 453,000, 577,000, 614,000 | 2.6 to 3.9 s | **173,** 65, **228 ms** |

**That is 48 to 65% of linear,** against the median of the twelve, so nothing has changed that these runs can show. No answer was wrong, and every renewal that we counted was stored.
The ordering leader now had a third of its two cores idle, where it had a tenth. The limit is the stripes' leaders, whose machines were full at both sizes. Of such a core, the replica had 0.37 to 0.44, and the host withheld a quarter.
With 40 routers such a leader stores 14,000 to 19,000 Events a second, and with 8 it stores 26,000 to 32,000. The lease leader's two cores were 84% busy or withheld, which is why its promise broke.

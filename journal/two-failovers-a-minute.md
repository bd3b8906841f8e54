# Two silent failovers in one flooded minute

**Problem.** The fault run loses the lease leader twice in 60 s. A p99 of 100 ms allows 600 ms' worth of renewals to take longer, and a failover with a gap of
250 ms uses 150 to 170 of them. A rehearsal on nine stores had a p99 of 410 ms, and the first run on 126 had 138 ms. Every renewal was stored in both.

## A second election after a zone was cut off

With two of five replicas gone, every write needs all the rest. After four of 14 lost leaders, a follower heard nothing from the new one for 240 ms, just after
its first burst of waiting writes. The leader resigned, and the gap was up to 960 ms.

**A wrong guess.** The socket showed 216 ms held by the receiver's window, and had a cold buffer of 128 KB. We grew critical links' buffers to 4 MB, and it happened twice more.
That change was never committed. A program of twenty lines then showed the same stall with no Keyspace at all, on paths between machines that had never carried a burst:

| One burst on a new TCP connection | Stalls of 215 to 270 ms, in about 220 tries |
|---|---|
| 450 KB | 27 |
| The same, paced at 10 MB/s | 29 |
| The same, in segments of 8,000 bytes, not 60,000 | 5 |
| 100 KB | 7 |
| Any of these, on paths that had been used | None in 2,300 |

So it is a retransmission inside those machines' tunnel. A real network can lose a burst's last packet too.

| Option | Verdict |
|---|---|
| Smaller segments on critical links | Not built: it would change nothing on a network of ordinary packets |
| Warm the paths before the test | No: that eases the test |
| A longer timeout for every critical leader | No: a leader that can send but not receive would be replaced later |
| **A new leader does not resign in its first 300 ms** | Chosen (e5602b9). It saves the second election, and not the stall |

## The longest log waited for its turn

A bare quorum can elect only its longest log, which may be last in the order of succession. It now goes next once a shorter one has asked for its vote (e5602b9).
In 300 simulated failovers with two of five gone and links of 2 ms, the 90th and 99th percentiles went from 331 and 432 ms to 290 and 356, with no extra term.

At first it did so only if it had already given up on the leader. Another change shifted the simulation's random numbers, and two seeds of the new test failed: in both the cut
had reached the longest log 100 ms after the others. Real cuts do that too, so the rule was widened (890649d) and the test left alone.

## The new leader's machine was full

On 126 stores the gaps were 324 and 430 ms, and the zone's return stalled leases again. In all, 791 ms' worth was late. About 100 ms of each gap came after the election.
The second new leader's machine had no idle time, and its host withheld a sixth of it. Over half was the kernel's, where niceness does nothing.

Variants took turns every 3 s within one flood. These are means of each second's figures, in ms:

| Variant | Three replicas a machine: median, p99 | Ten: median, p99 |
|---|---|---|
| As it is | 19, 54 | 18, 56 |
| The lease window never under 256 KB; 1 MB | 17, 51; 21, 63 | |
| 256 KB, and one lease entry in flight | 16, 47 | |
| Routers gather a third of what is outstanding | | 19, 59 |
| That, and 8 ms between lease entries | | 16, 40 |

None was kept. The window was not the cause, and the gains do not touch the gaps, while the waits would cost latency on machines with cores to spare.

Machines that led no event partition were 35 to 67% idle, those that led one 31 to 44%, and those that led two 13 to 16%. So **a bulk leader now hands over when it is beside a
critical replica** (7810f7e). It is a rule at run time, not in placement, because a zone's loss is what puts leaders there. It applies only where at most a third of
the machines are spared, or the rest would lead too much.

The same run then had gaps of 220 and 298 ms, nothing late at the zone's return, 360 ms' worth late in all, and a p99 of 58 ms. That is one run, on other machines and with
other changes in the build. On 15 stores the rule did not lower the steady p99.

## Still open

On 355 machines a cut takes up to a second to reach them all. In one run of two the routers lost the leader some 600 ms before its quorum did, and the p99 was 381 ms.
No timeout helps with that. Followers would have to relay writes, or routers report a leader that they cannot reach. Neither is built.

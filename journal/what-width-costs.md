# What width costs

With [permits](permits-and-the-floor.md), 5,000 events/s of the true mix took 13.4 cores on 16 stripes, and 3.3 on one group. The aim was twice at most.
The cost followed packets, at 70 to 110 µs each on these virtual machines, and most packets followed commits: every stripe made 250 a second, however little it had.

Machines here are network namespaces, with two routers, no TLS, and nine in ten writes a get and a swap. Figures from four cores are single runs on a busy host, so trust their counts and not their times.

## A light load

| Change | By itself, on four cores |
|---|---|
| A bulk stripe gathers 4 ms for each stripe, up to 40 ms | 8 stripes at 2,500/s: from 949 entries a second to only 701. A batch still ended on reaching the size of the last |
| It expects half as many writes again as last time | To 394. It stops after 8 ms with no write, so 64 callers that wait for their answers made 2,800 swaps a second, against 2,500. A lone caller does not wait |
| One batch of gets for each stripe and round, and rounds further apart | From 40,100 packets a second to 34,200 |
| The ordering group gathers longer past eight stripes, and a light load's rounds are closer | 16 stripes at 3,000/s: from 280 of its entries to 108, and from 39,000 packets to 35,800. The 64 callers fell from 1,700 to 1,500 |

On 32 cores, with a watcher, three runs each. The first three rows ran in turn, and so did the last two.

| 5,000 events/s | Cores | Median of a get and swap |
|---|---|---|
| One group | 2.9, 2.8, 2.8 | 4 to 6 ms |
| 16 stripes, before | 10.6, 10.6, 11.3 | 9 ms, and up to 31 while the host withheld cores |
| 16 stripes, without the last change | 5.7, 5.7, 6.2 | 23 to 25 ms |
| One group, later | 2.9, 3.3, 3.1 | 5 to 6 ms |
| 16 stripes, with it | 5.8, 5.7, 6.2 | 28 to 29 ms |

That is 1.96, 1.72 and 2.02 times, bought with delay. The last change took 0.3 cores off the ordering group, and the routers used about as much more.
On six stripes in three zones 2 ms apart, a get's median was 7.5 ms before, with the routers in the ordering leader's zone.
After, with the routers 2 ms from every store, it was 11.2, 11.2 and 16.7 ms. With the last change it was 10.7, 10.7 and 13.0, where the aim is 10. Three round trips in a row take 6 of those.

## The flood

Three one-core stores stored 84,000 to 119,000 events/s. Twelve, of which nine held stripes, stored 229,000 and 237,000, and 102,000 while the host withheld cores. The generator and routers then had their 20 cores nearly full, and most stores did not.
The rollout on three stripes stored 122,000, 126,000 and 80,000 of 150,000, with 3 to 7 cores withheld. Its limit is the clients' machines, as it is for one group.
A later build stored 99,000, 106,000 and 81,000, with 2, 2 and 8 cores withheld, and delivered about 74,000. The two were not run in turn, so I cannot say whether the code or the host made that difference.
- A router looked at every open write for each permit: 5% of its CPU on three stripes, and 15% on twelve. A ping's answer now says how many calls were canceled, so it looks only after one was. This was not timed again.
- The merged feed's pages are recycled. A router's garbage for 120,000 events fell from 496 MB to 230 MB, and its CPU from 4.4 s to 4.3.

## Overload

24 stripes on four cores were offered 60,000 events/s for 8 s. Each stripe had a whole shard's first credit, queue and turns, so seconds of work got in. In two runs 2,400 and 15,900 writes timed out, and the generator could not send 44%.
Dividing the credit first made it worse, which exposed the [floors that fed themselves](permits-and-the-floor.md#floors-that-fed-themselves). With that fixed, all three divided, and the ordering group run ahead of its stripes, 160 and 1,900 timed out.
The p99 is still 4 to 5 s. Watches fell further behind than before, to under 4,000 events/s from 7,000 to 8,600. A feed needs every stripe, and a follower at the lowest priority seems to take seconds over one page.

## Not built

- **Cuts, and one list of leases.** `BenchmarkOrderingASecond` plays a second of the flood. It took 68 ms at 250 stripes and 361 ms at 1,000, of which much was a search of all stripes for each report. Without that it takes 53 and 177 ms. Its network was not measured.
- **Leases only in the stripes that use them.** An apiserver puts 1,000 events on a lease, so by the hash even 500 stripes would each need 86% of the leases. A stripe's lease now takes 48 bytes where it took 179, and counts as 50, so twice as many fit.
- **Streamed changes.** A watch asks each stripe once for each entry, and entries are now few. Its pause is capped at 20 ms.
- **Cheaper idle stripes.** Sixteen take a core, and one group 0.06. Followers could hang up on the ordering group, but then leadership could return to one that cannot reach it. The real cure is to share processes.

# The renewals of 256,000 nodes

## The problem

A router knew 131,072 [regular keys](regular-keys.md), so we raised that to 300,000 and took the matter as closed. Playing it showed two more limits.

The load was `keyspace drill --scenario costly-swaps --scale 1 --nodes 256000`: 25,600 renewals a second beside swaps that look like them. We held the offender
to 120,000 a second by a patch, since it otherwise grows with the nodes. The store, with one lease router, and the generator shared four cores of a busy machine.

## An equal share is too little

The shard stored 34,000 to 73,000 writes a second. The nodes were one flow, and the offender's creates, first swaps and repeated swaps made up others. So the nodes got half
or a third of that, their queue grew, and the full level then refused the flow that held most, which was theirs. At 6,000 a second an equal share had always been enough.

| During 5 or 6 s of flood | Renewals refused | Their p99 over the run |
|---|---|---|
| Equal shares, three runs | 21,707 to 33,968 | 496 to 647 ms |
| A regular flow counts as eight, one run | 0 | 43 ms |
| That, but with a table of 131,072, one run | 14,962 | 391 ms |
| Eight, and an offender of 300,000 a second that filled the cores, one run | 0 | 268 ms |

So both changes are needed. We took sixteen, which leaves the nodes 84% beside three flows. Strict priority would let regular keys starve a leader election, which renews too often to be one of them.

On the rig, with equal shares and the offender at 300,000 a second, 96.4% of renewals were stored. There the offender also fills the link of the machine that has the nodes' router, and no queue of ours can help that.

With sixteen shares, one run of each on the rig stored every renewal:

| Beside 25,600 renewals a second | Their p99 | |
|---|---|---|
| 150,000 events a second, and 32 apiservers | 28 ms, and 32 to deliver | The host withheld 2.2 cores |
| An offender of 90,000 a second | **262 ms** | The nodes and their router used 1.9 of their machine's 2 cores. We take the wait to be for CPU, but did not profile it |

## A slow disk held the credit at its least

In two further runs the whole shard fell to about 1,000 writes a second for four to six seconds, with idle cores. One began before the flood. We had no record of the shared disk,
and it did not happen again. Reading the [credit](credit.md) gave a cause that fits, and that is a fault whether or not it was the one.

The credit grows to suit a slow disk only once the leader has seen the shard unloaded: when no more than twice the least credit, 128 KiB, is outstanding. But renewals may also use
each router's reserve of 128 KiB. So a lease shard with a backlog never looked unloaded, and stored some 300 renewals in a round trip, however long that was.
The model in the credit's tests had no reserves. With them, and syncs of 100 ms, it stored 1,000 to 2,000 a second.

We then added 35 ms to every sync of a real lease shard, under 6,000 renewals a second and no flood. Both builds ran at once, on two cores each, for 15 s:

| | Each second's p99 | Refused |
|---|---|---|
| Before | 166 to 3,080 ms | 1,484 |
| Reserves count as unavoidable | 74 to 104 ms | 0 |

| Option | Verdict |
|---|---|
| Always count the reserves | Not run. On a shard that is short of CPU the reserves are a real queue, and the credit would triple it |
| Let regular renewals ignore the credit | Not run. A new router knows none, and a leader election would wait behind them at the leader |
| **Count them while syncs are the slowest stage, and the shard stores less than 256,000 nodes ask** | Built |

It has a price in the model. Flooded on a disk of 10 ms, the shard stores 90 to 96% of its capacity where it stored 29 to 89%, but a write takes 62 to 70 ms, not 25 to 58.

The first version went by the leader's disk alone. With 45 ms added to both followers' syncs, it still reached a p99 of 3 s and refused 767 renewals. A leader does not know its followers' syncs,
so it now counts any wait for them of 20 ms or more. The p99 was then 144 to 189 ms for three seconds, and 88 to 94 ms afterwards, with none refused.

A want of CPU fares no worse. With the store and a generator at `--scale 0.4` all on two cores, the renewals' p99 went from 215 to 190 ms in `costly-swaps`, and from 107 to 102 ms in `lease-flood`.

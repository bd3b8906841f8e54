# Permits and the floor

A linearizable read settles every write whose client gave up before it. On a striped shard that made each get ask every stripe, and each stripe
recall every router that was writing. Nine in ten Event writes begin with a get. So the rollout, which offers 150,000 events/s, stored 23,000 to 31,000
on three stripes (5c2e8a49), a third of what one group did. A stripe that did not answer had to be excluded, with witnesses, and one path out of
an exclusion never ended.

## Two designs

**Narrow the promise.** A get asks only its own stripe, and settles only that stripe's writes. It is the commit "Try gets that settle only their own stripe's writes".

**Give the question one owner.** The ordering group's leader gives permits to the routers that write, and asks those routers before it answers a read.
`shardapi.Permit` states the protocol. The first plan committed a floor for every round of reads, which would have skipped and resent every write that was between
its stripe's commit and its revision. As built, a router vouches for the writes whose clients still wait, so a floor is committed only after a fault or for a write that stays in doubt.

Both played the whole rollout on three stripes, in turn, on a quiet 32-core machine: `keyspace drill rig --shard events:stripes=3 --duration 8s`, seeds 41 to 43.
Both include the batching of gets, which had landed since 5c2e8a49, so the step from 31,000 is not all theirs.

| | Stored/s | The get's median | µs of CPU for an event |
|---|---|---|---|
| Narrow | 84,000, 101,000, 112,000 | 266, 469, 352 ms | 116, 95, 88 |
| Permits (kept) | 87,000, 112,000, 117,000 | 216, 221, 202 ms | 109, 93, 89 |

Narrowing the promise buys nothing. That get still recalls the routers at its stripe and then asks the ordering group, so a client is pinged once for each stripe, where permits ping it once.
In both, the machines of the clients and routers were the limit, at over 8 of 9 cores.

## What it costs

- A write that is given up holds the gets of all stripes until it has an outcome. Skipping it at once would let one impatient client starve a slow stripe, since a floor also rules out others' writes of that age.
- A floor must outlive a recovery of the ordering group. So every stripe logs it, and answers no linearizable read until it has.

## Floors that fed themselves

As first built, a router that was silent for 100 ms cost a floor. On starved cores that was a livelock, which the simulation did not show.
With 24 stripes on three cores the ordering leader raised 15 floors in 9 s, mostly for both routers at one instant: the silence was its own.
Writes took longer than the time between floors, so nearly all were skipped and sent again until they timed out. A separate test with three stripes and eight spinning processes stored nothing for 5 to 12 s at a stretch.

| Change | Result |
|---|---|
| Each such floor doubles the wait for the next, and each 5 s without one halves it | The 24 stripes went from 2,800 events/s to 8,200 and 8,600. The other test still had a gap of 5.2 s and 54 timeouts |
| It quadruples the wait, up to 3.2 s, and the leader's own stalls do not count | That test, twice: a gap of 1.5 s and one timeout, then none. Before permits it had 1.4 to 3.9 s, and up to six |

The price is that a router which dies just after others have stalled holds gets for that long.

Critical shards were at first left at 100 ms. Two of their fault tests then had writes refused or timed out, when eight clusters and the simulation shared four cores. Neither gave a wrong answer.
I suspected skipped writes, so these shards now wait too. It was not the whole cause: with eight clusters on four cores they failed again, and with six they passed both with and without the change.

## A writer without permits

A router that has no port for a striped shard still ends parts of leases there, through a client of the ordering group alone. That client had no permits, and that group no longer recalls.
So a canceled Revoke could run after a get had found its key: 59 of 485 did. Reading the protocol did not show it, nor did the simulation, whose routers all serve the shard. Each client of an ordering group now takes permits unless it
only carries reports, and a striped shard refuses a client's write that has none.

## How it was checked

The simulation cancels writes and reads other stripes, freezes routers, replaces the ordering leader, and ends some runs by recovering every group from one disk.
It passed 1,500 seeds. Eight safeguards were removed in turn (`sabotage.sh`), and each removal was caught within 140 seeds.
A recorded history of 15,545 calls under 18 faults, with 734 writes applied in doubt, broke no promise. A cluster of 5fccd61 that was killed with a stripe excluded opened whole.

Two findings were mistakes in the checks.

- One seed in 200 ran a settled put after a recovery. The simulation had picked the survivor with the longest log in memory. That was a leader whose followers had committed the floor before its own disk had it.
  So every survivor had missed the read, which is a known issue of `recover`. It now picks the best disk.
- Removing a new leader's first floor was not caught in 2,000 seeds. I took that for a gap and added an act that replaces the leader. The patch was at fault: it left a path that raised the floor at the first read.

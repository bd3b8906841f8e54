# Changing stripes while the shard serves

**Problem.** A key's stripe is its hash modulo the number of stripes, so that number could change only by a restore into a new cluster. That stops the control plane, and makes every client list again.
The aim was a change with no gap, duplicate or relist, in which no write of a flood waits over 250 ms.

## Options

Only the last was built, so the others are judged by argument.

| Option | For | Against |
|---|---|---|
| Slots, as first designed: a few move at a time, through a hidden staging area | Doubling copies only half the keys, needs little spare memory, and allows weights | The store would need keys that appear and vanish with no event, in its counted tree, digests and snapshots. Every read, watch, backup and recovery would need the map of its revision. A stripe recovered from an old survivor would claim slots that it had given away. It has no answer for a shard without stripes |
| All new stripes, with the history left in the old ones | No hidden keys | Reads and watches still need two maps, and the old stripes must run until a compaction passes the switch |
| **All new stripes, which copy the history too** | The hash, the store and recovery stay as they are. A router swaps one client for another, and any read can simply be repeated. A shard without stripes becomes its own ordering group | Every key is copied, and held twice meanwhile. All writes pause at one moment. There are no weights |

`internal/wire/shardapi/editions.go` has the protocol. Three smaller choices:

- **No freeze before the switch.** Writes wait as long either way, and one entry leaves nothing to undo. The price is that a group which loses its disks in the next moment takes a restore.
- **A mirror reads only the sources that can have its keys,** which is one when the number doubles. The source filters, or else going from 1 to 16 would send the flood 16 times.
- **Routers restart before and after,** as for a split. They then need no code to add groups while they run.

## What the tests found

`TestRestriping` runs real groups through a change, under the simulation's faults. It compares each new replica's keys and past with one history.

- **A wrong design.** A mirror that met a revision too large for one entry began anew from the present. Its earlier note could still be on its way, and the shard then switched to an empty mirror.
  Four of about 250 seeds failed: one lost history, and three never finished. A mirror now begins anew only once a compaction has passed it, which also voids its notes. After that, 1,200 seeds passed.
- **A weak simulation.** Two planted bugs then each passed 150 seeds: switching without the oldest history, and answering `Restriped` before looking in the session.
  So it now loses answers just before the switch, and has some mirrors begin from the present. They fail at seeds 0 and 10, and the real code passes 700 seeds.
- **Two rules at once.** A shard that got its first stripes stopped recalling routers at the switch. A grant, Revoke or Compact from a router that had not heard of it has no permit either, so it could land after a read.
  Refusing such writes would have failed them in routers that only end parts of leases there. The ordering leader now keeps both rules, and the older costs nothing while no such write comes.
- **A forgotten restart.** In the first real run the routers kept their old file, since editions were not among the settings that restart one. The load could not finish.

`TestMachinesChangeStripes` went from 1 to 2, 4 and 3 stripes on five machines with TLS, with up to two harmed at a time. Its record of 49,903 answered writes and 993 watches was clean.
An independent check made five changes under power cuts, pauses, kills and cut links, and found no fault in 86,997 calls. It had no TTL leases or deletes.

## How long writes wait

The 250 ms are **not met** in any run so far, unless the one at 100,000 below included its switch. Each went from 2 to 4 stripes, as `scripts/restripe-drill.sh` does.
Three supervisors and the generator shared four cores of a busy machine. Each line is one run, and no acknowledged write was lost or undelivered in any.

| Events/s | Change during the flood | Write p99 | Slowest write | Not sent, since too many were under way |
|---|---|---|---|---|
| 15,000 | No | 94 ms | 178 ms | 0 |
| 15,000 | Yes | 725 ms | 1,712 ms | 4% |
| 5,000, on a machine so disturbed that leases took 309 ms | Yes | 569 ms | 758 ms | 2.5% |
| 3,000 | Yes | 215 ms | 424 ms | 0 |

At 15,000 the mirrors copied 215,000 revisions in 4 s, and the longest time without an answer was 78 ms. The worst seconds followed the switch. At 3,000 the slow seconds seem to be those in which processes started, as well as the switch.

On 32 cores, one run each:

| Events/s | The host withheld | The change | Slowest write |
|---|---|---|---|
| 100,000 | Nothing | Still copying 2 s before the flood ended, so the switch may have missed it | 105 ms |
| 150,000 | 0.9 cores | **The mirrors did not catch up** until the flood had ended | 995 ms |
| 150,000, with steps overlapped | 1.2 cores | Ended during the flood | 3.3 s, near the switch. Deliveries had also taken 2.5 s before the change began |

A mirror read, packed and committed 2 MB in turn, which covered about 185,000 of the shard's revisions a second on four cores. It now overlaps up to four steps. With no flood, that took one mirror from 62,000 revisions a second to 105,000.
**I first argued that a step's number made this safe.** The simulation found gaps within six seeds: a late step of another round can have the same number. A step now names the whole place that it follows, and 400 seeds pass.

## The switch was not the pause

I had blamed the switch, and expected to tune the mirrors' last steps and the routers' first credit. Routers' logs of slow requests, laid beside the replicas' logs, showed otherwise.
These are three runs of `scripts/restripe-drill.sh 2 4 100000` on 32 cores, with 0.1 to 0.2 withheld.

| Disk | Slowest write | Slowest renewal |
|---|--:|--:|
| Real | 3,310 ms | 245 ms |
| Real | 173 ms | 75 ms |
| In memory | 146 ms | 10 ms |

No request took 200 ms at any switch. The first run's stall began 3 s later, once the old stripes had stopped, and writes waited in the routers' queues. Two things happen then:

- Supervisors delete the old logs. They rested at most 50 ms between steps, and not at all between files. That can make the leases' syncs late for long enough that the [disk's pace](one-bucket-for-the-disk.md) falls. They now rest nine times as long as each step took.
- At each change of the file, every supervisor read all the logs on its machine. That was fixed for healing's sake.

I do not know which of the two it was. Three runs with both fixed had about 15 cores withheld, and writes took seconds before the change began, so they show nothing.

## An hour's TTL leases

A new stripe got all TTL leases in one directive at the switch, which no short drill shows. After an hour of the flood they are 549,000: about 10 MB for each stripe to fetch and log before its first write.
Mirrors now copy them first, and the switch sends only the IDs that have changed since the plan. `BenchmarkFirstDirectives` times what is left. Copying into a list left 236 ms, to build the index. Copying into an index that is then adopted whole leaves 6 ms.
The copies stay apart from the stripe's leases until then, or a recovery could learn an ended lease from them.

## Three faults that an independent check found

| Fault | Fix |
|---|---|
| A recovery moves the shard's revision twice. That used up a mirror's tries, so it gave up the history and the switch waited for a compaction | A new epoch starts the count again |
| New stripes were founded at the first cluster version | The ordering group tells mirrors its version with each round. The controller could have raised them, but then the switch would have had to wait for that too |
| `status` advised `recover` for mirrors that had lost their disks | It says how to call the change off |

## What is left

- Budgets shrink during a change, other shards' too, since both editions claim memory. Events went from 1.8 GiB to 815 MiB in those runs. A shard that is over half full needs more machines in the same change.
- The continuous backup could keep its chain, since the history is unbroken.

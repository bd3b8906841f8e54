# Telling nodes from a flood that looks like them

## The problem

A renewal was any small swap of a critical key, once a second for each key. The manual admitted that a flood over many keys looks the same. We had called that harmless, because the one
run of it had 10,000 callers that waited for their answers. Reading what a renewal is exempt from showed three ways to dead nodes:

| A renewal is exempt from | So a flood can | Seen |
|---|---|---|
| Its tenant's flow | Fill the critical level, which then refuses the flow that holds most: the renewals' own | In the new `costly-swaps`, 14,300 of the flood's 36,000 renewals were refused, and the p99 was 754 ms. Afterwards none was, in each of eight runs |
| The limits on history and disk | Fill the lease shard's disk | 75,000 swaps a second took 968 of 1,000 MiB in 20 s. In the test that we then wrote, the shard lost its leader in 12 s |
| The ration, up to 16 KiB | Send the watcher of all leases 15 KB twice for each key and second | Not run. Plain puts of that size once put it 3.7 s behind |

## Options

| Option | Verdict |
|---|---|
| Allow a key one renewal in 8 s | A flood with a million keys is under that |
| Go by the age of the revision that the swap compares. It needs no table, and holds across routers and restarts | A stale swap looks old, and a flood that is slowed down ages into it |
| A flow for each block of keys, in their order of arrival | The block in which the nodes end and the flood begins is lost |
| **Seniority: a bounded table of keys that have renewed, and keep a node's pace** | Built |

Nothing in one request tells a node from a flood with many keys. Only having been there first does. Three rules keep the table useful:

- A key enters when its swap *succeeds*, so swaps of keys that do not exist take no place.
- It leaves if it asks again within 5 s, though not for a retry in the same second. So 131,072 keys can ask for 26,000 renewals a second at most, and a hasty flood keeps freeing places.
- A renewal that is not a regular's keeps the old renewals' flow and the exemption from caps. Otherwise `cap kube-node-lease --rate 0` would keep a node from ever succeeding, and so from ever becoming regular.

The leader needs the verdict too. A table of its own would be empty after each failover, so the router sends it, as a last byte that an earlier build ignores.

## What went wrong

- **A fixed floor filled the disk.** Unknown renewals must pass when room is short, since all are unknown after a router's restart, and we gave them 8 MiB a second. The drill's 1,000 MiB then peaked at 766. The test's
  600 MiB filled, because a snapshot frees the log only some ten seconds later. The floor is now at most a sixteenth of what the disk has left. It is not tied to the room for history, where a flood of large
  rewrites leaves 16 MiB, and a sixteenth of that is less than the nodes need.
- **Rationing every unknown swap would have killed nodes with large Leases.** With 60,000 of 5 KB, the ration lets 4,000 a second become regular, and two fresh routers need 120,000. So a router rations none for its first two minutes.
- `TestUpdatesCannotFillTheDisk` failed four times in five before any of this. A replica that first looked at its disk before it had a leader waited a second for the next look, and the shard admitted everything meanwhile.

## Left

A router that restarts in the middle of such a flood knows nobody, and its nodes become regular only as their renewals succeed. A client that swaps the nodes' own Leases makes them hasty. It could also delete them.

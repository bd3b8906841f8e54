# Waiting only while CPU is short

## The problem

A striped shard saved commits and packets by waiting, and every wait grew with the width, whatever the load: 4 ms of gathering for each stripe, a pace of 0.8 ms for each router and 0.4 for each stripe,
0.5 ms between entries for each stripe past 16, the ordering group's gathering, and the merged feed's. At full size an Event spent 58 ms in them, beside a log write of 1 ms, on stores that were half idle.

Those waits are what took 99 one-core stores from 342,000 events a second to 527,000 ([packets for each pair](packets-for-each-pair.md)), so they cannot just go.

## The options

| What decides the wait | For | Against |
|---|---|---|
| The width alone, as before | No measuring | The delay is paid on idle machines too |
| Nothing: the next entry leaves when the last is ordered | The least delay | Full machines then spend their cores on commits |
| How far commits take longer than their least | It sees any shortage, of packets too | Queues form only at 70 to 80% busy, so a flood would always push the machine there, beside Leases. The least time is unknown in a long overload. Not built |
| The process's own CPU time | One system call | It misses what packets cost, other stripes on the machine, and a host that withholds cores. On the one-core stores a full machine's leader used a third of it |
| **How busy the machine's cores are** | It sees all of those, and an operator can see it too | It misses a container's quota, and a network that runs short while cores are idle |

`internal/wire/cpuload` reads `/proc/stat` five times a second, for the cores that the process may use, and only while somebody asks. Under 50% busy there is no shortage, and from 75% a full one, at which every wait is what it was.
The figure rises at once and falls over about a second. Until it is measured it counts as full, since an idle time may end with a flood.

Each machine decides for itself:

| Who is short | What it does |
|---|---|
| A stripe's leader | Gathers longer, and gives routers a pace by their number |
| A router | Keeps a pace by the number of stripes, and gathers its rounds and merged pages |
| The ordering leader | Gathers longer, and past 16 stripes gives them a pace, in the grant that it already sent them. Stripes used to work that out from their number |

For what the cores do not show, a pace is never under half of the time that commits lately take, up to the full pace. Two entries at most await their order, so slow commits also make larger ones.

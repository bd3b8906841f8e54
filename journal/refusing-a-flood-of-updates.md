# Refusing a flood of updates

## The problem

On six cores, offered 600,000 events a second, the store kept 22,000 to 36,000, and a quiet tenant's p99 was 3.2 to 3.8 s. The targets are 90% of capacity and 50 ms. There were three causes.

Unless a figure names six cores, the store had two cores of a busy machine and the drill two more, with TLS. Runs of one build differ by a third there.

## Gets were answered only for their swaps to be refused

A flooding flow's gets and creates are now paced by the backlog of its writes, and its swaps pass. Offered 100,000 a second, in three runs each:

| | Stored a second | µs for each |
|---|---|---|
| Before | 16,000, 21,000, 25,000 | 100, 81, 67 |
| Paced | 31,000, 28,000, 20,000 | 52, 55, 72 |

The quiet tenant gained nothing from this.

## The queue was in the sockets

`ss` showed 10 to 30 MB waiting between the drill and a router. The router was short of CPU, and spent most of what it had on the events that it stored. Fair queues cannot order what has not been read.

A router now notes how long each connection has had more to read. From 10 ms on, a flow that asks for far more than it gets is *thinned*: 63 in 64 of its gets and creates are refused. Offered 200,000 a second:

| | Stored a second | Quiet p99, ms |
|---|---|---|
| Not thinned, five runs | 17,000 to 38,000 | 406 to 2,687 |
| Only the late requests are thinned, to 1 in 16, four runs | 16,000 to 26,000 | 285 to 4,293 |
| All of the flow is, for 10 ms after a late one, three runs | 22,000 to 24,000 | 283 to 485 |
| For 30 ms, three runs | 16,000 to 22,000 | 168 to 279 |
| For 2 ms, two runs | 22,000 to 24,000 | 424 to 836 |

The last three rows include the next change. Thinning only the late requests failed because a third of them still looked timely, and filled the pace. We took 2 ms: in a model of a router with one core, 10 ms
stored 71% of what the core allows, and 2 ms 93%. In that model the quiet p99 is 8 ms, and 3.2 s with no thinning.

Two more things failed:

- **Fewer gets under way,** 512 and not 8,192, stored less, and the gets waited 2 s in the queue before them.
- **Shedding the backlog that a flood builds before it is known for one** gained nothing clear, and broke the rule that refusals come at once.

## TLS gave one record at a time

`crypto/tls` returns one record for each `Read`, so a router wrote its refusals after every 14 creates, with a system call each time. Offered 50,000 a second, in three runs each:

| | µs for each stored event |
|---|---|
| One record | 52, 58, 43 |
| All the records that TLS has read | 35, 46, 50 |
| And a busy socket is read into a large buffer | 41, 37, 40 |

With 1,024 callers of stock clientv3, both together took a get and swap from 54 and 58 µs to 48 and 50. The buffer is held only while it has bytes in it.

## On six cores

Three runs each, in turn, without and with the last two changes:

| | Stored a second | Quiet p99, ms |
|---|---|---|
| 100,000 offered, before | 84,000, 85,000, 77,000 | 136, 59, 69 |
| After. The host spoiled a third run | 92,000, 78,000 | 76, 79 |
| 600,000 offered, before | 13,000, 41,000, 22,000 | 4,260, 1,647, 1,507 |
| After | 31,000, 32,000, 33,000 | 307, 272, 195 |

Both targets are still missed. A refusal costs about 2 µs, spread thinly over the socket, TLS, headers, parsing and counting. Keeping 90% of capacity on the same cores would need 0.8.
On two cores the quiet tenant's worst seconds are the first three, while the backlog from before the overload drains. At 330,000 offered there, refusals alone fill the routers, and thinning made no difference that we could see.

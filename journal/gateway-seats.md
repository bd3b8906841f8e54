# How many Events the gateway lets through

## The problem

With no gateway, 15,000 nodes' Events fill kube-apiserver, and the lease p99 is 650 to 900 ms. A FlowSchema of 12 seats cures that, but somebody has to choose the 12, and it halves the rate.
The target was 3,500 Events a second with a lease p99 of 25 ms and a quiet namespace's of 100 ms, with no tuning.

Unless it says otherwise, each figure here is one run, on a virtual machine with 32 AMD EPYC cores that ran nothing else, of:

```sh
taskset -c 22-31 bin/keyspace-gateway drill --nodes 15000 --flood 25s --store-cpus 0-7 --apiserver-cpus 8-21 --gateway-cpus 8-21
```

## What there is to control

We held the seats fixed for 8 s at each value, with the gateway's collector off. The apiserver has two speeds. It collects garbage for about one second in every three, and it stores half as much then.

| Seats | The best second: stored; lease p99 | Seconds with a collection: stored; lease p99 |
|--:|---|---|
| 12 | 1,839; 9 ms | 1,300 to 1,600; 15 to 23 ms |
| 32 | 3,228; 9 ms | 2,300 to 2,700; 32 to 58 ms |
| 64 | 4,751; 12 ms | 2,600 to 3,000; 27 to 126 ms |

So no fixed number meets the target. The seats must follow the collections.

## What a delay is counted from

These are from the model in `gate/limit_test.go`, as the part of the apiservers' capacity that is used.

| Base | A store that takes 80 ms | One that takes 15 ms, unevenly |
|---|--:|--:|
| Learned while calm, and then decaying toward the shortest time | 0.12 to 0.18 | 0.24 to 0.28 |
| **Measured again in a rest of 100 ms every 4 s** | Over 0.8 | Over 0.7 |

The first was meant to keep a standing queue from looking normal. It also made the store's own tail look like a queue. Rests cost about 2% of the rate, by arithmetic.
The least seats went from 2 to 8, since a machine that was busy with other work drove them to 2, where 34 Events a second were stored and Leases were no quicker.

## Whose turn it is

A flow for each pair of namespace and node gives a rollout 15,000 shares, and makes any controller that writes once a second look greedy. So that was not built.
A namespace has one share, divided among up to four flows by how often each node has lately written there.

## Steps

| Change | Stored/s | Lease p99 | Quiet p99 |
|---|--:|--:|--:|
| net/http and the decaying base, three runs | 2,514 to 2,712 | 145 to 256 ms | 104 to 251 ms |
| [Refusals on frames](gateway-refusals.md) and rests. Rounds of 100 ms, and 25 ms allowed to Events | 3,781 | 138 ms | 148 ms |
| That, with the gateway's collector off | 4,221 | 241 ms | 238 ms |
| The nodes' collector off, the gateway's at 400%, and rounds of 20 ms. 3 ms allowed to Events | 2,978 | 77 ms | 38 ms |
| That, with 10 ms | 3,462 | 50 ms | 82 ms |
| That, with 5 ms, and the gateway kept to 4 of the 14 cores | 3,438 | 47 ms | 50 ms |
| That, with 3 cores for the gateway alone | 3,421 | 77 ms | 61 ms |
| That, with 2 | 2,510 | 72 ms | 46 ms |

**We first blamed the gateway's collector for the tail.** Turning it off made the p99 worse. The worst seconds were those in which the drill collected its own garbage, which made every node late at once.
Real nodes share no collector, so the drill now collects only when it has filled 2 MiB for each node. Its lateness at p99 went from 49 to 2.5 ms. The three changes of that row were not measured apart.

With rounds of 100 ms, each of the apiserver's collections began with 150 seats, and took three rounds to shed them. With 20 ms, the seconds with a collection had a p99 of 22 to 48 ms, where they had had up to 163.

## Where it stands

Events are now allowed 12 ms. The host was not always quiet in these runs, so each gives the seconds for which the machine's cores waited for it. Every renewal was stored in all of them.

| Run | Waited | Stored/s | Lease p99 | Quiet p99 |
|---|--:|--:|--:|--:|
| As above | 1 | 3,994 | 73 ms | 57 ms |
| | 3 | 3,542 | 76 ms | 53 ms |
| | 37 | 3,158 | 120 ms | 121 ms |
| Without the policy's `Backlog`, in turn with those | 2 | 3,767 | 74 ms | 84 ms |
| | 14 | 3,353 | 144 ms | 124 ms |
| | 145 | 2,404 | 319 ms | 346 ms |
| A flood of 75 s | 42 | 3,429 | 44 ms | 50 ms |
| | 59 | 3,453 | 60 ms | 60 ms |
| | 645 | 2,019 | 541 ms | 668 ms |
| `--impatient`, with 34,600 refusals a second | 42 | 2,555 | 190 ms | 201 ms |

On a quiet host the rate and the quiet namespace meet the target. **The lease p99 does not**, for two reasons.

1. The flood's first second has a p99 of 220 to 250 ms. We guessed that the gateway was making a goroutine for every node, and added `Backlog`. That cut the flooding Events' p99 from 1.6 s to 0.2 s,
   and did nothing that these runs can show for Leases. In the best run's first two seconds of flood, only 6 renewals spent over 25 ms in the gateway's handler and beyond. In four later runs, a process that asked for its `/livez` every 10 ms
   waited at most 14 ms then. So the delay is probably in the one process that plays all nodes, which needs 9 of its 10 cores when they all send. That is not proven: it needs the nodes on machines of their own.
2. Seconds in which the apiserver collects have a p99 of 25 to 55 ms. By the gateway's own histogram, 0.8%, 1.9% and 3.5% of the first three runs' renewals took over 25 ms, and 20% with `--impatient`.

## With the loops

These had [the loops](gateway-loops.md), nodes in 60 processes, and a flood of 20 s. The first reason is gone. The apiserver collects for 1.1 s in every 2.6, since 30,000 watches keep 1.5 GB alive.

| | Waited | Stored/s | Lease p99 | Quiet p99 |
|---|--:|--:|--:|--:|
| 12 ms allowed to Events, and 8 to Leases | 68; 30 | 3,611; 3,653 | 47; 58 ms | 46; 47 ms |
| That, with no quorum on the event shard | 4 | 817 | 23 ms | 9 s |
| That, with `--impatient`: ten times the capacity. The nodes had 10 cores, and sent 60 ms late | 126 | 2,671 | 293 ms | 218 ms |
| The same, with 13 cores for the nodes and 5 for the store | 1 | 3,630 | 63 ms | 59 ms |
| A second apiserver for Leases, on the same 14 cores | 3 | 3,371 | 125 ms | 58 ms |
| **6 ms and 4** | 7 | 3,437 | 34 ms | 33 ms |
| That, later, with a quicker store and a quiet host | 2; 1 | 3,817; 3,703 | 24; 26 ms | 28; 29 ms |

With the smaller allowances a collection begins with about 70 seats in place of 130, and the seats above 70 had bought little.
We expected an apiserver for Leases to remove the tail, and it doubled it. The gate ignores such an apiserver's Leases, so Events took the cores that the two shared. It needs cores of its own, which was not run.

# The last packet of a call

**Problem.** With 32 routers that lose 0.5% of their packets, [a get and swap](gets-by-key.md#on-a-quiet-machine) had etcd's median, but a p99 of 22 to 66 ms beside etcd's 15.

A call has two answers, so 1% of calls lose one, and the p99 falls on one side or the other of what a loss costs. Each answer is one packet, on a connection that is then silent for 100 ms.
TCP sends such a packet again only after 200 ms, since it allows for a delayed acknowledgement. gRPC sends pings and windows beside its answers, and etcd's slowest calls took 60 ms.

| Option | Verdict |
|---|---|
| `TCP_RTO_MIN_US` | Needs Linux 6.15, and at both ends, or every delayed acknowledgement looks like a loss. Not built |
| The router asks for an echo when an answer is overdue | A timer for each call, whose wake-up every call pays, and a new frame. Not built |
| Always follow a lone write with a ping | Doubles the packets of a quiet cluster |
| Do so once that connection has lost a packet | Each of 64 connections loses one in 20 s, so nearly every loss would be its first |
| **Do so for 30 s after any connection of the process has lost one** | Built. If the answer is lost, the ping's acknowledgement shows the hole, and TCP fills it in a few milliseconds |
| Three pings, so that TCP does not wait for reordering either | One run, which a stall of the machine spoilt. One ping was enough, so we left it |

A connection that was written twice in the last 10 ms gets none, so a flood pays nothing, and no connection sends more than 200 a second. The frame is the idle ping that every version skips.
Losses are counted once a second, so the first second of a lossy spell is as before.

## Measured

300 gets and swaps a second over 32 routers that lose 0.5% of their packets, for 15 s, with files in memory. Times are the median and p99 in ms.

| | Keyspace | etcd 3.7.4 |
|---|---|---|
| Before, one run on four busy cores | 3.1 / 56 | 2.8 / 5.7 |
| With the ping alone, five runs there | 2.7 to 3.2 / 6.0 to 8.9 | 2.5 to 2.8 / 5.2 to 57 |
| And [shared stamps](a-get-and-its-swap-at-two-routers.md), on six quiet cores each, side by side | 2.7 / 5.6, 3.1 / 7.2, 2.7 / 5.6 | 2.9 / 58, 3.3 / 8.7, 3.0 / 5.0 |

In those last runs, ten other cores played a healthy apiserver beside a sick one, at 200 calls a second for each shard. Its p99s were these:

| The other apiserver | Leases, on a plain shard | Pods, on four stripes |
|---|---|---|
| Loses a fifth of its packets | 6.6, 7.3, 6.7 | 8.4, 9.9, 9.2 |
| Pauses for 0.1 s in every 0.2 | 6.9, 8.4, 6.9 | **10.8, 12.8, 10.3** |
| Has a full link (eight cores, before shared stamps) | 6.9, 7.4, 7.5 | 7.6, 9.2, 9.5 |

The aim is 10 ms. After each pause the other sends twenty calls at once, and we suppose that the healthy calls then gather with those at the stripe and at the ordering group. That was not traced, and [proved wrong](five-waits-timed.md#the-pausing-apiserver).

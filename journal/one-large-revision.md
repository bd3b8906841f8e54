# Large changes on the watch of all leases

Every renewal is delivered on one stream, in order. So whatever is large on that stream holds up the renewals behind it, however fairly it was admitted.

## Deleting 200,000 keys

It took 0.45 s to reach the watcher. A profile cut into slices of 40 ms showed where:

| Step | ms |
|---|--:|
| Deleting the keys | 70 |
| The leader builds the 33 MB of events | 260 |
| The router reads and indexes them | 100 |
| The client reads them | 40 |

Three quarters of the second step was the buffer growing by a quarter at a time, into fresh memory. The runtime cannot interrupt such a copy, so a collection waited for it, and the leader's writes for the collection: their p99 was 131 ms in that run.
The buffer is now sized once, from the first 4,096 events and the revision's count, and that step takes 70 ms. The router's index grew the same way, and is sized likewise.

`costly-deleted-keys` begins about 0.3 s after such a delete. Its delivery p99 went from 106 ms to between 5 and 15, so the deletions now arrive in about that time.

What is left is one message stored and passed on three times. We could refuse large deletes on a critical shard, but that is how an operator clears up after a flood, and a TTL lease's end cannot be refused.
Splitting one would break etcd's contract of one revision. To make the stall last 40 s would take tens of millions of keys.

## Rewrites of 1.5 MB

`costly-lease-rewrites` sat at 22 to 26 ms. Its CPU profile showed nothing. A log of arrivals at the watcher showed that one such write delays renewals by about 10 ms, and two together by over 20.
They came together always, since a flood reaches the routers at one moment, and their rations then kept time with each other.

| Change | Effect |
|---|---|
| Turns vary by half their length | Pairs are left to chance, which at 11 writes a second is still about a quarter of them |
| Halve the ration, since a watcher gets each value twice | Not built. It would halve a bulk load, whose writes do no such harm |
| **Also charge a write for its size twice over**: it holds up more renewals, and each for longer | A write of 100 KB pays a tenth more, and one of 1.5 MB two and a half times |

With both changes three runs took 14 to 15 ms. A fourth took 71, with stalls before its load had begun.

## The other misses

`large-gets`, `middling-puts`, `neighbour` and `updates` had each missed 25 ms once, at a load average of 120 to 340. On cores of their own the same build took 7, 5, 10 and 8 ms, so we changed nothing for them.
`updates` later missed once in three runs, with renewals' writes at 70 ms for two seconds. We suspect the shared disk, and did not prove it.

The new `costly-swaps` misses in every run, at 40 to 65 ms. Twice the cores for the lease processes changed nothing (49 against 53 ms), and the machine's 16 were four fifths busy.

# One account for what a request costs

## The problem

Eleven loads each stopped or slowed lease renewals, and several ended with dead nodes or a full disk. A request paid for its own bytes. It did not pay for
the keys that it scanned, its reply, the history and log that it left, or the router memory that it held. And a full budget refused any growth, though a Lease varies by a few bytes.

## What a request is charged

| It costs | For how long | Who decides | Rule |
|---|---|---|---|
| Work: scans, copies, reply | While it runs | The state counts it; the router's queue bills it | Fair queue by cost |
| Bytes kept | Until deleted | The leader, `admission.Budget` | Claims, as before, and an overdraft |
| History and log | Seconds | The leader, `admission.Turnover` | Each may write in proportion to what is left |
| Router memory | Until read | The router's gate | Fair queue, and unread replies give way |

## Work: a price before, not only a bill after

A bill after the fact fails when the offender shares the renewals' flow, and a stale swap of a 1.5 MB lease looks exactly like a renewal.

| Option | Verdict |
|---|---|
| The router guesses from the request's shape | Cannot see the size of a value, or of a range |
| The router remembers which keys were costly | The first 200 callers all get in at the low price, and so does each new key |
| The leader looks every update up | Holds a router's connection to the pace of the store's lock, which [cost us a third](the-end-of-the-budget.md) once |
| **The leader quotes, and sends an underpriced request back** | Built. The router has no state. A table of hashes of large keys lets the usual write skip the lock |

Reads do the same: a cheap read that finds itself scanning gives up, and comes again through a queue of two.

A fair queue gives an offender all the time that renewals leave, so each renewal waits for one costly write. A critical shard therefore rations them. That took three more steps:

- **Refused callers asked again at once**, 30,000 times a second, each time first through the renewals' flow. The renewals' p99 was 27 ms and their median 9. The router now waits out one refusal of a costly write: 9 ms and 2.3.
- **One Txn that returned all 60,000 leases stalled renewals for 180 to 570 ms**, however seldom it ran. We had guessed 30. Building the reply off the apply loop would not help, since on a 1 Gbit/s link the reply alone takes 250 ms.
  Splitting the Txn in the router works only for ranges at its ends. A critical shard now refuses such a write, which kube-apiserver never sends.
- **The ration began at the leader, which can only refuse.** A loader of 100 leases in each Txn would have been refused for no fault of its own. It is now a turn in the router, with a wait of up to 3 s.

## Bytes kept: what exists carries on

| Option for growth in a full shard | Why not, or what it does |
|---|---|
| Let any update of up to N bytes pass | Repeated, it has no bound |
| One shared overdraft | A flood takes it, and renewals are refused again |
| An overdraft for each tenant | The same, if the flood is in `kube-node-lease`. Kept as the first tier, since a status change needs more than one key's part |
| An allowance for each key | Nobody else can take it. It needs a table, so it is the second tier, and only for steps of 128 bytes, so that a status cannot take what a `deletionTimestamp` needs |

The tables live on the leader only. A new leader starts them again, so each change of leader can add an eighth, until the shard is a quarter over. After that only the keys' own small allowances start again.
What was overdrawn is not held against quiet tenants, or a flood of growing updates would take their reserve.

A flood with a new namespace for each key is a crowd of quiet tenants. First puts now also count toward one shared claim, and if that is a flood they stop at half of the reserve.
Ranking that claim among the others was a mistake: it is always the largest, and 731 of 1,553 quiet events were refused in the simulated crowd. Not giving newcomers a claim of their own lost 1 of 112.

Empty TTL leases have no tenant. Ending them early would break a promise, and refusing all grants shuts everyone out, so they get a part of the budget, and busy connections half of that.

## History and disk: one rule

Both are taken at the rate of writing and freed some seconds later. The rule is that of a switch's shared buffer: each payer may have a multiple of what is free. It needs no count of tenants and no estimate of how fast space frees.
With a multiple of one, a lone burst got only half of the room, and a load of 60 MB into an idle shard was refused at 33. It is four.

For the disk, a fixed share for each replica was dropped on paper: it is wrong as soon as anything else uses the disk. A reserved file was too, since whoever writes fastest gets the space when it is given up.
Each replica tells its peers its room, and the leader takes the least. A minority that is full for good is ignored, or one bad disk would stop the shard; its own writes fail before it reaches the space kept for leases.

The first version refused a quiet tenant within two seconds. A snapshot being saved counts twice, once as needed and once as used, and news of a disk is up to 200 ms old. Busy writers now leave the snapshot's size twice and see a quarter of the rest.

## Lists that nobody reads

A limit for each connection would have let one large list of an apiserver block its small ones, and several connections pass it. Unread replies are dropped instead, when another client wants the memory.
On a link of 500 Mbit/s that was too slow: the router took 8 s to fetch the 512 MiB that it would then drop, and a bystander had 6 of 40 lists served. A flow that holds little now passes a full gate, and one flow gets only half of the pages in flight.

## Searching for more loads

We wrote down what else a small request could make the shard do, and ran each beside 6,000 renewals a second (one run of 6 s each, on 16 cores of a busy machine).

| Load on the lease shard | Renewals' p99, ms | Cause | Afterwards |
|---|--:|---|--:|
| 200 callers get a 1.5 MB lease | 3,047, and 23 refused | Quick reads took every core of the leader | 11 |
| 1,000 callers put 100 KB at `compact_rev_key` | 41 | It had the system level at any size | not run again |
| 100 callers list every lease | 29 | 32 pages at once took the routers' cores | 8 |
| 100 callers put 200 KB | 22, median 12 | Just under the ration, which now starts at 64 KiB | 13 to 15 |
| Txns of 100 compares over 200,000 deleted keys | Over 5,000, and 28% stored | Each compare walked all of them, and was quoted at nothing | 20, once scans passed over them by the index's counts; 8, once a range had a price |
| 3,000 callers get a small lease | 59 | Renewals waited behind 3,000 goroutines | 14, with 128 in flight; the gets fell from 88,000 a second to 68,000 |
| 200 callers put 128 keys in each Txn | 52 | Billed afterwards, but let in at the price of its bytes | 11 |
| 200 callers read 64 MB in one Txn | 249 | Probably the copies as the reply grew, which a collection must wait for | 20, with its buffer sized once |
| 2,000 callers of Compact | 12 | | |

An agent that swaps its own lease in a tight loop shared the renewals' flow, so a key now has one renewal a second. That gained nothing that we could measure: at up to 94,000 stale swaps a second
the generator gave out before the leader, and the p99 was 11 ms before and 13 after. It stays because it lets `cap` stop such an agent.

Pricing large gets broke lists: a page that began at a large value was taken for a large get, and refused halfway through its list. The long fault suite found that.

On a disk of 1 GiB for each store, 150,000 updates a second for 40 s no longer filled it: 60% were stored, the rest refused, and every renewal stored at a p99 of 20 ms (one run, on the rig).

Four of the 28 runs in [the manual](../conformance/measuring.md#costly-clients) missed the gate, each scenario in one run of its two. We suspect the shared disk, and did not prove it.

## Many readers of pod pages: a lead, not taken

128 readers of pages of 500 pods get 0.8 to 0.9 of etcd's rate (one run). The store used under half of its cores, so the client is the limit. A connection sends its 16 replies a frame each in turn, so the client holds them all half read.
Sending them one after another, as an experiment, gave these calls a second through a shard's port, in alternating runs:

| | 1 | 2 | 3 |
|---|--:|--:|--:|
| A frame each | 226 | 168 | 109 |
| One reply at a time | 267 | 281 | 220 |

It was not kept as it was: a small reply would wait behind every large one, and a reply that waits for its turn looks like one that nobody reads. Giving the oldest large reply three quarters of each write would bound both, and is untried.

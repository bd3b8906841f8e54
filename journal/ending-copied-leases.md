# Who ends a copied lease

[Parts](timing-leases-in-parts.md) have since replaced copies.

**Problem.** A lease that is granted on the unified port lives in the default shard, and other shards hold copies with no
timer. At 640632b the unified routers ended them. Three things were wrong.

- Each sweep fetched 256 copies for a shard and ended each with two writes, five times a second: at most 1,280 a second.
  With 30,000 leases the last key went 7.7 s late.
- With the unified routers down nothing ended them, while a shard's own port went on showing the keys.
- The audit took "the lender has no record of this copy" for "the lease has ended". A backup saved the default shard
  before a shard that was split off it, so a restore had live leases with unrecorded copies, and the audit deleted their keys.

## Options

| Who | Verdict |
|---|---|
| Every router that serves the holder | Needs no process that a reader does not. But the lease routers would all connect to the default shard and poll it, and there may be thousands |
| The lender's leader, which knows at once | It has to know of every shard that was split off since it started, and cannot tell when a holder has been recovered |
| The holder's leader, asking its lenders | Chosen. A shard's lenders never change, there is one poller for each shard, and it polls only while it holds a copy |

It polls every 50 ms, gets up to 1,024 copies, and ends and forgets them with one write each. The holder stops a write after about
2,048 copies and keys and says how far it got, so that a list of large leases cannot stall the lease shard. An old entry is a list of
one, and replays as before.

| On a machine that was busy with other work, one run each | 640632b | Now |
|---|---|---|
| 30,000 leases with a key each in the node shard: the last key goes | 7.7 s late, as reported | 60 ms late |
| 40 lone leases on an idle cluster: median and worst | 211 and 409 ms | 183 and 427 ms |

Under load, on 16 cores: 1,800 leases a second of 2 to 4 s, each with a key in the lease, pod and striped event shards, a tenth of them
renewed once, beside 64 writers of events. A watcher timed each deletion. None of 77,133 keys went early or stayed; the p99 was 104 ms
late and the worst 305 ms. A second run killed four leaders, and had none early or left of 76,143, a p99 of 132 ms and a worst of 264 ms.

**A failure.** The first version stopped working after any split. Its client claimed the keys that the lender had owned when the
replica started, and a shard now refuses a stale claim. The split tests caught it. The client names no key, so it now claims none. For
the same reason a replica must be restarted when its lender gains replicas, and `apply` does that.

Most of an idle cluster's lateness is the lender's: its clock moves only with an entry, and an idle leader proposes one about every 250 ms.

## The audit

An unrecorded copy is now offered to each lender with the same write that made it. If the lease lives, that records it again. Only when
every lender answers "no such lease" does the copy end. If the lease with that ID is another grant, the copy is moved to that grant
rather than ended: a client may have put keys on it since, and late is better than lost.

The audit ran every 30 s, and for that long a restored shard took writes on a lease that no longer existed. It now runs when the holder
or a lender has a new leader, which a restore or recovery always brings, and once a minute for an adoption that was in flight.

That audit ran only in the background, which [was not enough](bugs/copies-outlive-a-recovery.md).

A backup now takes lenders last. Before, a lease granted between the two shards' moments was lost, and its keys with it.

**Left as it is.** If a recovery of the lender brings back a lease whose copy had already ended, that shard refuses the lease for ten
minutes with `lease not found`. Nothing is lost, and the lease had ended once. [It was fixed later](bugs/a-revived-lease-is-refused.md).

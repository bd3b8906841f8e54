# TTL leases only where they are used

**Problem.** Every stripe held every TTL lease of its shard, so more stripes made no room for more leases. All had to fit in one stripe's budget.
[Two](what-width-costs.md) [entries](packets-for-each-pair.md) had put this off, since recovery relies on stripes knowing every lease.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Tell a stripe of a lease only when a write names it | Every report of a flood lists leases, and a recovered ordering group cannot learn of a lease that has no key yet |
| Pack the list more tightly | Random IDs still take about 12 bytes each, in every stripe |
| The ordering group orders stripes to forget | A report that is on its way may rely on the lease, so it takes a handshake |
| **Tell all stripes, and let each forget by its own log** | Grants and ends still go to every stripe, inside entries that it makes anyway |

`internal/replica/state/unusedleases.go` has the protocol. Until a stripe has 4,096 unused leases, its entries and reports are what they were.
Each lease has a *keeper*, one stripe that never forgets it. A recovery of the ordering group asks that one whether the lease lives.

## What it gains

On a running cluster, 100,000 leases with hardly any keys left about 33,000 in each of three stripes, after a change of stripes and a recovery. Puts on forgotten leases succeeded at each step, and after a restore. The limit on leases is now the whole shard's budget, up to the ordering group's 512 MiB.
**A lease still takes 50 bytes wherever it has a key.** kube-apiserver puts up to 1,000 Events on one, so a flood of new Events gains little. Leases whose Events were all written again, and leases of one key each, gain fully. I did not measure a flood's mix.
After a restore, a recovery or a change of stripes, each stripe briefly holds them all.

## What the tests found

One test takes a shard that forgets all it may, and one that forgets nothing, through the same random steps and recoveries.
About one seed in 150 differed at first. A recovered stripe was told again of a lease that had been granted just after its entry first ran, so a put that had failed now succeeded.
A recovery now repeats the directives that it has kept, and adds leases only where those are lost. After that, 2,000 seeds agree.

The simulation forgets all it may too. With the ordering group made to tell no lease again, 21 of its first seeds failed.

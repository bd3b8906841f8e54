# Two more ways for a lease to go wrong after an ordering group is recovered

**Closed** by [renewing no lease across a recovery](../leases-across-a-recovery.md), so neither fix below was tried. An independent tester of 4db83167 showed both on real processes. The causes are by reading.

**Keep-alives succeed over an expired key.** The ordering group's survivor has the lease's first use. Stripe 0 is paused, and the key expires in stripe 1, whose replicas then save a snapshot and restart.
`hindsight.informed` is not in a stripe's snapshot, so stripe 1 claims 0, and `judges` picks stripe 0, which missed the end. **Fix to try:** save `informed`.

**A learnt lease becomes unrenewable,** which 22ef8551 does not do. A first recovery learns it from the stripes, and `learn` gives it a new serial. A second loses 4,300 other leases' first uses.
`Includes` then rejects its part, which has the old serial, so `mayHaveForgotten` does not see that the holder had it. **Fix to try:** also accept a part that the home lists by its number.

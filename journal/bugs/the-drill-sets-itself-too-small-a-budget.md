# The drill set itself too small a budget

**Found by** CI, where `TestACostlyClientStopsNobodyElse/costly-lease-creates` failed once. It had passed in every earlier run.

**How it showed.** The drill gave up before it began: the create of node lease 2,914 of 3,000 got `database space exceeded` for a whole minute.

**Cause.** The scenario's budget was the node leases' plain size, and a fifth of what the flood adds: 2,310,000 bytes. The reserve began at 2,079,000, and the plain leases take 2,090,952.
Usually a dictionary comes in time to pack some of them. When none does, the last few fall in the reserve, where the store is right to refuse a tenant that is growing that fast.
The manual says to leave room for what a shard is sent in its first fraction of a second, and the drill did not.

**A wrong guess.** We expected a build that learns no dictionary to fail every time. It failed in 3 runs of 12. The leader judges a put by what has been applied, so with 512 creates in flight the last
ones usually slip in. With 8 in flight it failed in its one run.

**Fix.** The leases' part of the budget is now their plain size over 0.9. The flood's rate follows the budget, so it still fills the shard and must still be refused. No target, rate limit or seed changed.
With no dictionary, the set-up then passed in 12 runs of 12, and with 8 in flight too. The offender was refused 7,500 to 8,800 times in each.

**Test.** `TestPlainNodeLeasesStopShortOfTheReserve`, which failed for both scenarios that share the budget.

# Each new leader let a flood into the reserve

**Found by** the [check on separate machines](../checking-separate-machines.md), where a full shard stored 250,000 events after a power cut. **Open: a change made it smaller, and was undone.**

**Cause.** A tenant is judged by its rate, averaged over a 32nd of its keys' TTL. A new leader's averages start at nothing, so a flood looked quiet until it had stored about a 32nd of the budget, or more if it had many namespaces.
Those events stay for their TTL, and a few leaders used up the room that quiet tenants have.

**Change.** A leader whose first put finds the shard in its reserve scales each average up for the part of the span that it has not seen. That is at most 16 times, and adds no more than the tenant holds.

The figures are the percent of a budget of a million events that is used, under the first and the fifth leader, in a model at 150,000 events a second with 6 s for each leader. The reserve begins at 80.

| Version | One namespace | 200 | 10,000 |
|---|---|---|---|
| One leader throughout | 80, 80 | 81, 82 | 81, 84 |
| Before | 80, 89 | 81, 97 | 81, 100 |
| **Adding at most what is held.** Kept | 80, 84 | 81, 92 | 81, 97 |
| At most twice that | 80, 84 | 81, 89 | 81, 95 |
| That, with verdicts four times as often, each of which sorts all tenants | 80, 81 | 81, 88 | 81, 93 |
| At most 8 times | 80, 84 | 81, 87 | 81, 92 |
| At most 16 times | 80, 84 | 81, 86 | 81, 91 |

We first chose 8 times, and `TestQuietTenantsPassAFullBudget` failed: chance in a quiet tenant's first puts is scaled up too. So we counted the quiet events refused in 100 random runs of its case with new leaders, and of three others:

| Floods, and what quiet tenants hold | Before | Kept | Twice | 8 times |
|---|---|---|---|---|
| Ten, 8% | 0 | 0 | 180 | 426 |
| Ten, 11% | 3,019 | 375 | | |
| One, 15% | 14,349 | 276 | | |
| A hundred, 5% | 71 | 0 | | |

**Cost.** In a new leader's first seconds, a burst counts for up to as much more as its tenant holds, so it is refused sooner.

**Why it was undone.** An independent test filled a pod shard to 121 of 128 MiB, with no flood, and killed its leader. A tenant that held 18 MiB then put 300 small keys at 30 a second, and about 180 were refused: 3 of 3, even a minute after the failover,
since the span began at the first put. Before the change none were. That takes one failover, where the bug takes several and a flood. The test's bound had also been loosened to fit the kept version, from half of the reserve to a quarter.

**Left.** The first requests of a flood cannot be told from a quiet tenant's. To end this, the rates would have to be in the shard's state, which takes a new format.

**Test.** `TestNewLeadersLeaveTheReserveToQuietTenants`, marked as a known bug. It fails if the bug grows: if a leader gives away over a third of the reserve, or the fifth leaves under a tenth.

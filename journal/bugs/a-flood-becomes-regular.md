# A flood over other keys became regular, and crowded out nodes

**Found by** an independent test of floods.

**How it showed.** 22,000 swaps a second of 1.8 KB, over 120,000 other keys of `kube-node-lease`, on links of 400 Mbit/s. From 20 s on, 46% of the nodes' renewals were refused.

**Cause.** Any key that succeeds becomes regular while the table has room, and all regular keys shared one flow.

**Fix.** A regular key's flow goes by what it asks a second, in powers of two: its cost over the time since its last renewal. A flood that asks more of each key than
a node does is in another flow, and the fair queue refuses that one. A flood that asks the same can add only as many keys as the table has room for, which at 60,000 nodes about doubles the load.

**Not chosen.** Taking no new regulars while there is a backlog: a flood that starts gently gets in anyway. Evicting the youngest under overload: that is a new loop.

**Cost.** None measured.

**Test.** `TestARegularFloodThatAsksMoreThanNodesHasAFlowOfItsOwn`. It uses the new signature, so it could not be run against the old code; the first case failed there and passes now.

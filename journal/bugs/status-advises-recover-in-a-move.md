# `status` called a shard down in a move, and advised `recover`

**Found by** an independent test of the operator's tools. In 6 of 7 drains, a poll of `status` showed the shard that was being moved as `DOWN`, often with the advice to `vouch` or `recover`.

**Cause.** A move has up to two elections: a leader that leaves hands over, and the leader begins a new term for the replica that arrives. In the logs of one drain, a leader was elected 3 to 56 ms after the handover or the arrival.
`status` took one look, and advised the overrides whenever a shard did not commit while any replica was recovering, as one that arrives is.
`recover` gave a shard 2 s to elect a leader, though an election that needs a follower which is far behind takes longer.

**Fix.** The advice needs a Raft group that has a recovering replica and no majority that votes. While a shard has such a majority and does not commit, `status` looks again, for 250 ms.
`recover` waits up to 30 s for such a majority to elect a leader. Polls through one drain showed `DOWN` in 3 of 67 before, and through seven drains in 0 of 424 after.

| Other way | Why not |
|---|---|
| `recover` refuses for as long as a majority votes | A majority that can never elect would have no way out |
| A new word for the health of such a shard | A shard that has had no leader for long is down, whoever votes |

**Cost.** `status` takes up to 250 ms longer, and `recover` 30 s longer, for a shard that is down though most of its replicas vote.

**Left.** `status` says `DOWN`, with no advice, if an election outlasts those 250 ms, or if a process that hangs has used them up.

**Tests.** `TestOverridesAreAdvisedOnlyForAGroupThatLacksAMajority`, `TestRecoverLeavesAShardThatElectsSlowly`, and `TestRecoverWaitsForNoElectionAmongLearners`. Each fails on the code before its fix.

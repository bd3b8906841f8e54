# Short sessions filled an export's freeze, or made it fail

**Found by** an independent test of moves, after [the fix for the order of keys](an-export-loses-the-order-of-keys.md). With 300 new leases of 5 s a second and an etcd of three members,
freezes took 13 to 20 s, where they had taken 3 or 4. Two exports failed with `requested lease not found`.

**Causes.** Ordering makes the rounds longer. Every lease that they met was renewed until the end, and all that had ended were revoked in the freeze.
The renewals also shared clientv3's one stream, whose requests etcd answers one after another. While it was busy ordering, some 2,000 leases of 5 s were too many, and most ran out.

**Fix.** Before each round that leads up to the freeze, the export revokes and forgets the leases that no shard and no copied key has (`export_release.go`). Each lease has renewals of its own.

| On four cores of a busy machine, one run each | Result |
|---|---|
| Revoking in each round, with the one stream, 30,000 other keys | `requested lease not found`. So the ended leases were not that failure's cause |
| The same with separate renewals | No lease was lost. But the revokes counted as a slow round, so the sessions lost their order, and there was no fence in 110 s |
| Letting short leases run out, 100 other keys | etcd's own revokes slowed the rounds, and the sessions lost their order. A freeze of 7.5 s |
| Revoking between rounds, untimed, 100 other keys (kept) | Order kept. A freeze of 5.3 s, after 67 s |

**Tests.** `TestAnExportRevokesEndedLeasesAheadOfItsFreeze`, `TestAnExportKeepsMoreLeasesAliveThanOneStreamCould`.

**Cost.** The name of each leased key is held in memory. The freeze comes later, and still revokes what ended in the last round.
A run with `--cut-over` now has revokes under way for longer, and [a kill during one](late-writes-of-an-export.md) costs a new etcd.

**Again, with more.** With 450 leases a second and 30,000 other keys, on four cores of a very busy machine, the freeze reached 20 s in two runs of two. In one, a revoke had no answer.
A lease was let go only after a round had deleted its keys, so the freeze had the leases of the last two rounds to revoke.
Now the release also follows the last round, and takes a lease of up to eight copied keys if the shards have none of them any more. It must ask: a key that has gone to another lease would lose its turn.
The same load then cut over in order, with a freeze of 5.2 s. `TestAnExportRevokesWhatEndsAfterItsLastCopyAheadOfItsFreeze` has both cases.

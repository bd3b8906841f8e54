# After a restore or a recovery, Revokes needed shards that had nothing to tell

**Found by** an independent test of [the audits of leases' copies](copies-outlive-a-recovery.md), which had brought both in. No release had them.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore all shards served for 30 s. Then one with no copies died, and every Revoke got `no leader` | A leader with no copies first audited after a minute, and a router only when a call needed it | A lender's leader gets the audits that it lacks as soon as it leads, and repeats each until it is done |
| A shard that had been split was recovered while the default shard was down. Its own port revoked nothing | Every audit began with a question to every lender | A router or a lender audits for one shard. It asks the others only about copies which that one neither has on record nor has granted, and whose IDs it could have granted |

**Not chosen.** An audit by each new leader of the holder. It would cover a restore, and miss a recovery of the lender alone.

**What stays.** A recovered shard needs the default shard if one split off it holds a copy of a lost lease, or of a unified port's chosen ID. It cannot tell the two apart by itself.

**Cost.** A new leader of a lender makes one linearizable read of its own shard for each shard that may hold its copies. Each replica looks four times a second whether it leads.

**Tests.** `TestAShardThatHasBeenUpSinceARestoreIsNotNeededForARevoke` and `TestARecoveredShardRevokesItsOwnLeasesWithoutTheDefaultShard`.

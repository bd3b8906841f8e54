# A restricted client's Revoke seals the lease

**The problem.** A client that is denied some deletes has its lease's keys checked before a Revoke. When [parts](timing-leases-in-parts.md) replaced copies, the seals went too,
and a denied key that was put between the check and the Revoke was deleted again. We had documented that, and taken the race out of the test. A note is no fix.

| Option | Verdict, by argument |
|---|---|
| Each shard's step carries the denied ranges, or a count of puts | The home has ended the lease before a holder objects, and the key then expires. An ordering group sees no keys |
| Refuse a put of a key that the lease's granter may not delete | Every leased put would need the granter's rules, and programs that do this today would break |
| Refuse every Revoke of a restricted client | It breaks locks for all of them |
| The old seals, for every Revoke | They needed the home to lift them, and blocked reads while it was down |
| **Seals with a timer, only for restricted clients** | Chosen |

The Revoke checks the keys, seals the home and then the parts, checks again, and revokes or lifts the seals. A put that meets a seal is sent again by its router, so it succeeds or gets `lease not found`.
No read waits, and no shard waits for another. A seal lapses after 8 s by its own shard's clock, and a Revoke has 7 s, so the Revoke needs no condition on it.
Two Revokes share a seal, which then only lapses: an exclusive one would refuse the repeat of a Revoke whose router had died.

**What it costs.** Such a Revoke takes two more commits in turn, and reads the keys twice. Other clients pay nothing. Once a Revoke has ended the lease and timed out, a part that it missed takes puts again after 8 s. Those keys go with a repeated Revoke, or at the TTL.

**A wrong turn.** We first told the new seals from earlier releases' by a negative number. A directive carries the number as a TTL, whose sign means something else, so Revokes on stripes hung. The restored race in `TestARevokeDeletesNoDeniedKey` showed it.
The seeded test of parts does not take seals. `TestASealLastsUntilItsSoleUserLiftsItOrItLapses` has their rules.

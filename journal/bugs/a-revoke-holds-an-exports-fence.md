# A Revoke in flight held an export's fence for 34 s

**Found by** an independent tester, with the real programs and no fault. The last release has it too.

**How it showed.** Clients revoked leases with keys in several shards as `export --snapshot` fenced. Renewals were refused for 34 s, and the command then said that no leader answers. It showed in 4 of 5 exports.

**Cause.** The fence came after the decider had ended its share, and before the other shards had ended theirs. A frozen shard ends no part, and one with an overdue intent tells nobody its revision. The command asked again for 30 s.

**Fix.** After fencing, both forms of export ask each shard for intents. They open a shard that has one, settle it there, and fence it again, until none is left. That is before the last changes are read, and within the 20 s that a fence may take.
Only one shard is open at a time. A new Revoke needs an intent in every shard with a part, so it is refused.

| Not chosen | Why |
|---|---|
| Lift the whole fence, wait, and fence again | Under a stream of Revokes the next fence catches others |
| Let a frozen shard end a part | Entries would run differently, which takes a cluster version |
| Read past the intent | A striped shard's reads need a revision, and the copy would have the keys of a lease that was revoked |

**Cost.** One more read for each shard in a freeze, and a few writes in a shard that was caught.

**Tests.** `TestAFenceLeavesNoRevokeHalfDone` failed before. In the tester's case, 6 of 6 exports ended in about 1 s.

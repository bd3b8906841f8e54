# `recover` drops the writes of new stripes that survive (open)

**Found by** a reading of the manual, which admitted it.

**How it shows.** One machine misses a switch to two stripes. The ordering group and the second stripe then lose their other disks, and the first keeps one. The shard goes back to its old stripes, without the 21 keys that the first still held.

**Cause.** Each key of the lost stripe exists only in the old stripes, and a shard runs one edition of stripes.

| Option | Result |
|---|---|
| Keep the new stripes, and begin the lost one empty | Not built. It loses every key of that stripe, where going back loses only recent writes |
| Have the lost stripe mirror the old ones again, beside the survivors | Not built. The surviving ordering group knows neither the switch nor the leases and revisions since. Joining the two takes a new rule in the log, and nothing shows that it cannot be done |
| Put the survivors' keys into the recovered shard | Not built. It also needs their deletes and leases, and gives new revisions to writes that clients have seen |

**What changed.** The command had said only that the new stripes' writes "would be lost". It now names each replica of theirs that answers, with its machine, its count of keys and its revision, before it asks for consent. Their folders stay.
It does the same where a change was called off just too late. We did not reproduce that second case.

**Test.** `TestARecoveryKeepsTheWritesOfANewStripeThatSurvives` expects the loss, and requires that the survivor is named.

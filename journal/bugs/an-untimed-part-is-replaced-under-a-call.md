# An untimed part is replaced under a TimeToLive or a Revoke

**Seen.** `TestLeasesThatEarlierReleasesLentOpenWhole` failed once in CI: just after a restore of an early release's backup, a lease with six keys was listed with four.
With eight copies on twelve cores it failed 2 times in 71, and 2 in 51 at f6f1f2fb, so the fault is older than the gets by key. With that mended, 3 runs in 213 showed a second form: a Revoke succeeded, and left one or two shards' keys.

**Cause, by reading.** An early release lent a lease to other shards as a part with no timer. The holder's leader replaces that with a timed part, which takes the keys and is open at once. Only then does the home list the new number.
In between, a call that goes by the home's list finds that the listed part is gone. TimeToLive dropped that shard's keys, and a Revoke ended a number that nobody had.

| Option | Outcome |
|---|---|
| List the new part before it takes the keys | It is a rule of the state, so it needs a cluster version |
| Have a Revoke wait until no part is untimed | It would be refused for as long as some other home is silent |
| Have a Revoke replace the part itself | A sealed home lists nothing, so it would cause the fault |
| **Look at what the holder has in that part's place** | Chosen. TimeToLive counts a successor's keys. A Revoke looks again after it has ended an untimed part, and ends a successor of the same grant |

Only a Revoke that has met an untimed part makes the further read.

**Left.** The Revoke's fix has no test that forces the order: the model of `leaseparts` has no untimed parts. If its router dies between the two ends, the successor's keys last until their TTL.
A second reader found that TimeToLive's first form of this also took a later grant's part for a successor.

# An untimed part is replaced under a TimeToLive or a Revoke

**Seen.** `TestLeasesThatEarlierReleasesLentOpenWhole` failed once in CI: just after a restore of an early release's backup, a lease with six keys was listed with four.
With eight copies on twelve cores it failed 2 times in 71, and 2 in 51 at f6f1f2fb, so the fault is older than the gets by key. With that mended, 3 runs in 213 showed a second form: a Revoke succeeded, and left one or two shards' keys.

**Cause, by reading.** An early release lent a lease to other shards as a part with no timer. The holder's leader replaces that with a timed part, which takes the keys and is open at once. Only then does the home list the new number.
In between, a call that goes by the home's list finds that the listed part is gone. TimeToLive dropped that shard's keys, and a Revoke ended a number that nobody had.

| Option | Outcome |
|---|---|
| List the new part before it takes the keys | It is a rule of the state, so it needs a cluster version |
| Have a Revoke wait until no part is untimed | It would be refused for as long as some other home is silent |
| **TimeToLive counts a successor's keys** | Chosen. A second reader found that its first form also took a later grant's part for a successor |
| A Revoke looks again after it has ended an untimed part, and ends a successor | Built first, with no test that forced the order. It was not enough: see below |
| **A Revoke replaces the part itself, and lists the successor, before it records any intent** | Chosen in the end. It had been rejected because a sealed home lists nothing, but the home is not sealed yet |

**Looking again left two holes,** which showed once the model of `leaseparts` had untimed parts.

- If the Revoke timed out or failed a step, its repeat ended only the listed numbers. It then said `lease not found`, or even succeeded, with a key left.
- If its router died between the two ends, the Revoke stayed partial until the TTL.

| | No fix | Looking again | Replacing first |
|---|---|---|---|
| The part is replaced after each number of the Revoke's steps | Fails | Passes | Passes |
| And the router dies after each later number | Fails | Fails | Passes |
| Seeds of 300, with failing calls, in which a key outlasts the answer | 62 | 11 | 0 |

Now a Revoke only ever ends timed parts, whose numbers nothing replaces. Only one that meets an untimed part pays: three writes, and a second try 20 ms later.

**Tests.** `TestARevokeEndsAPartThatReplacesAnUntimedOneAtAnyStep`, `TestARevokeOfUntimedPartsIsWholeWhereverItsRouterDies` and `TestNoKeyOfAnUntimedPartOutlastsARevoke`.

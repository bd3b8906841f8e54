# A recovered ordering group forgets that a part has expired

**Partly fixed.** **Found by** an independent tester of [an earlier fix](a-lease-outlives-an-unlisted-part.md). It is also in 22ef8551.

A lease's key expires in a striped holder while the home is down. The holder's ordering group is then recovered from a replica that missed the expiry, and its stripes lose nothing.
The key stays deleted, yet keep-alives are confirmed.

| Case | Cause | State |
|---|---|---|
| The survivor has the part, and the home has lost its listing | The group ended the part on its stripes' word, but did not remember it as expired. So the search found nothing | Fixed from `finalize` on |
| The survivor stopped before the part was made | Its number is unknown there, so it counts as lost and is made again. Stripes keep no record of an ended lease | Open |

**Fix of the first.** The group remembers such a part, as it does one that expires. Its keys are gone in any case, and a home that has the listing ends the lease already.
Our first try remembered every such part. But a deposed leader may have opened one in an entry that never committed, and that lease lives. So a part that opened at or after the fork's revision is left out.
The fix waits for cluster version 10, since replicas of two releases must reach the same state.

**Cost.** Stripes cannot tell a Revoke from an expiry, so revoked parts take places among the 4,096 too. A part that did commit at the fork's very revision is still forgotten.

**The second case.**

| Way | Result |
|---|---|
| A striped holder takes an unknown number for an ended part | Built, and it mends the case. But a router may die between listing a part and opening it, and the recovered holder then has no trace of that part either. It ended that live lease in `TestARecoveredOrderingGroupTakesNoUnopenedPartForExpired` |
| Look for the lease in the stripes' history | Not built. Compaction drops it, and a client's delete looks like an expiry |
| The home records that a part has opened | Not built. It adds a write to each first use, and would end a live lease if the stripes lost the put too |
| Stripes remember ended parts, and report them as they rejoin | Not built, but we know nothing against it. Stripes would need each part's home, grant and number, so directives, claims and snapshots all change. That was too much to test in the time left |

**Tests.** `TestARecoveredOrderingGroupRemembersAPartThatItsStripesSawEnd` failed without the fix, and `TestARecoveredOrderingGroupTakesNoUnopenedPartForExpired` with the first try.
`TestARecoveredOrderingGroupRenewsNoExpiredPartThatItsSurvivorMissed` and `TestARecoveredOrderingGroupRemembersAnEndedPartBeforeFinalize` mark what is open.

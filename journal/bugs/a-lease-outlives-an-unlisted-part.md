# A lease outlives a part whose record a recovery has lost (open)

**Found by** reading [the protocol](../timing-leases-in-parts.md).

**What happens.** A home is recovered from a replica that has a lease and lacks the listing of its part. The part expires before a search finds it, as it will if the home is down for the TTL.
The search then finds nothing, and keep-alives succeed. So a client may believe that it holds a lock whose key has gone. The same follows if each search passes over that holder, since its router cannot reach it, until the part has expired.

**Cause.** Neither side has a trace of the part: the holder keeps only spans of numbers, and the home has lost the number.

**Why it is open.** It takes `recover --accept-data-loss`, and a first put that is among the home's lost writes. A put in the home itself at that moment is lost too, with its lease alive, so holders must take their locks again in any case.

| Not built | Why |
|---|---|
| Holders remember each expired part | A home may be down for any time, so that is unbounded, or needs the home to release each record, which is the sweep that parts removed. A bounded memory only narrows it |
| End every older lease if any holder has ended a part that the home cannot account for | Events' parts expire all the time, so each recovery or restore would end all leases |
| Fail keep-alives until every holder has been searched | It closes only the second way, and ends every lease when the event shard is down after a restore |

**Test.** `TestARecoveredHomeConfirmsNoKeepAliveAfterAnUnlistedPartHasExpired`, marked as expected to fail.

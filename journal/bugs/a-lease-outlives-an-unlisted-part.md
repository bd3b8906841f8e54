# A lease outlives a part whose record a recovery has lost

Cluster version 11 replaced the memory that is described here: [no lease is renewed across a recovery](../leases-across-a-recovery.md).

**Found by** reading [the protocol](../timing-leases-in-parts.md).

**What happens.** A home is recovered from a replica that has a lease and lacks the listing of its part. The part expires before a search finds it, as it will if the home is down for the TTL.
The search then finds nothing, and keep-alives succeed. So a client may believe that it holds a lock whose key has gone. The same follows if each search passes over that holder, since its router cannot reach it, until the part has expired.

**Cause.** Neither side has a trace of the part: the holder keeps only spans of numbers, and the home has lost the number.

**Why it was left open at first.** It takes `recover --accept-data-loss`, and a first put that is among the home's lost writes. A put in the home itself at that moment is lost too, with its lease alive, so holders must take their locks again in any case.

| Not built | Why |
|---|---|
| Holders remember each expired part | A home may be down for any time, so that is unbounded, or needs the home to release each record, which is the sweep that parts removed. A bounded memory only narrows it |
| End every older lease if any holder has ended a part that the home cannot account for | Events' parts expire all the time, so each recovery or restore would end all leases |
| Fail keep-alives until every holder has been searched | It closes only the second way, and ends every lease when the event shard is down after a restore |

**The first row's argument was wrong.** No part is made while its home is down, and a recovery loses only the last listings. So the parts in question have the highest numbers of that home's,
however long the outage lasts. The memory must cover the lost writes, and not the time.

**The fix.** A holder keeps the ID, grant and number of the 4,096 highest-numbered expired parts of each home: 96 KiB a home. A search lists such a part as it would a live one, and a listed part that has ended ends its lease.
A put that comes before any search is given the expired part's number in place of a new part.

- Keeping the *last to expire* would not do. In an outage every part of that home expires, and those with longer TTLs would push the unlisted ones out.
- The first version never finished its search, since it found the expired part again after listing it.

**What remains.** More than 4,096 first puts among the lost writes, as in a restore of the home alone from an old backup; and keep-alives that pass over a holder while it cannot be reached.

**Tests.** `TestARecoveredHomeConfirmsNoKeepAliveAfterAnUnlistedPartHasExpired` and `TestTheNewestExpiredPartOutlastsAnyNumberOfOthers`.

**Later,** an independent tester showed the second way with no `recover`: the home was restored alone, its router was cut off from the holder, and the key expired under 13 confirmed keep-alives.
A keep-alive now fails until every holder has answered. Passing over one that is really down is wrong too, since its part may expire the moment it is back.
The cost is that older leases expire if a shard stays down for their TTL from the moment of the restore. To keep it to that, the home's leader now searches for every lease at once, without waiting for a client.
`TestAKeepAliveIsNotConfirmedWhileAShardMayHaveAnUnlistedPart` shows it. The first way remains.

**Proof that no bounded memory mends the first way without harm.** Let a home have N leases when its survivor stops. Any subset of them is then used in a holder, and expires there.
The survivor is the same for all 2^N subsets, so a holder with fewer than N bits is the same for two of them. Some lease is in one and not in the other. Its keep-alive must fail in the one, and is promised to succeed in the other.
Nor may a holder drop a record once the home has seen the lease end, since an older survivor or a backup brings the lease back.

So a bounded holder errs one way or the other. To fail every older lease's keep-alive once the memory has overflowed would give no wrong answer. But it would end leases that never had a key elsewhere, and delete their keys, whenever a busy cluster's default shard is restored alone from an old backup. That was not built.

**Later, it was built,** since a refusal is better than a wrong answer, and with a narrower test than "has overflowed".

| Rule | Why not, or why |
|---|---|
| Fail if the memory is full | The event shard's always is, so every recovery would end every older lease. `TestPartsThatAreForgottenButWereListedFailNoKeepAlive` guards against that |
| The home notes each holder's highest listed number | Listings overtake each other, so a lower number can be lost |
| Date listings by the home's revision | That stands still if all keys are in other shards |
| **Date listings by the home's serial** | It grows with each grant and listing, and jumps in each epoch |

A part keeps the date of its listing. The oldest remembered part also takes the latest date of those that were dropped. A home notes its date as an epoch begins.
If a search finds that a holder has dropped a part of that date or later, the lease is *unrenewable*, unless the holder has its part from before the loss.
Its keep-alives time out, and it expires. To end it at once would delete keys within a TTL that was promised. The mark is in the home's state, since a Revoke and a listing must still get past the search.

**Cost.** In that case leases that never had a key in the holder expire too, as the proof says that they must.
A part takes 8 more bytes, and a snapshot three new kinds of record, from cluster version 10. Parts from before `finalize` have no date until their next keep-alive, and a home that is recovered before it notes none.

**Tests.** `TestNoKeepAliveIsConfirmedHoweverManyUnlistedPartsHaveExpired` is now an assertion. `TestNoKeepAliveIsConfirmedIfAShardHasForgottenTheLeasesExpiredPart` has real processes. Both failed without the fix.

**A bug in this fix,** found by an independent tester. At first only grants advanced the date, and we had accepted that as a cost. But 4,500 leases that were granted and only then used all had the date of the loss.
So a restore that lost nothing made another lease unrenewable, and its key expired under keep-alives. Each listing now takes a serial of its own, so those that survive are all before the loss.
The command has a flag for that, since earlier logs name their grants' serials. `TestListingsAfterTheLastGrantAreNotTakenForLost` failed without it.

**A second bug in it,** from the same tester. We had argued that the lost parts stay the newest, since none is made while the home is down. But parts are made once it is back, and no search ends while any shard is down.
4,500 new leases then pushed the older parts out, and their dates were past the loss too. So a recovery that lost nothing made every older lease unrenewable.

| Way | Why not, or why |
|---|---|
| Record the answers of the holders that did answer | It is a race: the holder that overflows may be the one that the searching router cannot reach. It also needs state for each lease and holder |
| Only ignore dates from after the recovery | New parts would still push out a few lost ones, and so fail every older lease |
| Keep epochs apart, but only the home's earliest lost date | After a second recovery, all that was listed between the two would count as lost |
| **Keep epochs apart on both sides** | A holder has a list, and a latest forgotten date, for each epoch of a home. The home keeps the span of dates that each recovery skipped |

A lease is in doubt only if a forgotten date lies in a span from after its grant or its last search. A date from an epoch above the home's counts too, since a clock that is behind can cause that.

**Cost.** A holder keeps the parts of four epochs, so up to 640 KiB a home, and scans them for each new part. Of older epochs it keeps one date each. A snapshot has one more kind of record.
Two recoveries that are given the same epoch, which takes a wrong clock, cannot be told apart.

The tester also read that a restore into other stripes copied neither the expired parts nor the lost dates, so that a search would find nothing. That was so, and both are now copied.

**Tests.** `TestNewLeasesAfterARecoveryPushOutNoEarlierPart`, `TestALossCountsOnlyAgainstLeasesFromBeforeIt` and `TestARebuildKeepsWhatASearchForPartsNeeds` failed without the fix.
`TestNewLeasesAndASecondRecoveryHideNoEarlierLoss` and `TestASecondRecoveryKnowsOfItsOwnLoss` guard against false keep-alives.

**A third bug in it,** from another independent tester. A lease that a recovered ordering group learns from its stripes has no record of a search, so every earlier loss counted against it, even one from before its grant. Its key expired under keep-alives.
Such a lease is now dated by the revision of its grant, if that lies in an epoch which one of the home's recorded losses began. A mere comparison would misplace an epoch that was lost while a clock was ahead.
By reading, a lease that was granted after a later recovery of one stripe alone still has every loss counted. `TestALossCountsOnlyAgainstOlderLeasesAmongThoseThatStripesBringBack` failed without the fix.

**A fourth is open,** from that tester too. A part from before `finalize` gets its date at its next keep-alive. If that comes after the loss and before the search, the part passes for a later one, and does not save its lease.
To leave it undated would let it be forgotten with no trace, and so allow a false keep-alive. No fix was built. `TestALeaseWithAPartFromBeforeFinalizeIsRenewedThoughOthersPartsAreForgotten` marks it.

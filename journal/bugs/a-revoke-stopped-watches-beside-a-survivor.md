# A Revoke stopped watches beside a stripe's survivor

**Fixed.** **Found by** an independent tester of [an earlier fix](revoked-keys-outlast-later-writes.md). Cases 1 and 4 came with that fix, and 2 and 3 are also in 22ef8551.

| How it showed | Cause |
|---|---|
| 1. A router restarted while a stripe had one replica left. A Revoke through another router stopped its range watches, which ended with `no leader` | A new router used no replica until it had heard a majority, or one that commits. So it could not read the revision that the Revoke gave the stripe |
| 2. After a Revoke through that router, a key existed at a later write's revision | The same: it saw no survivor |
| 3. So did a survivor's key, if another stripe had no replica | One mark stood for all stripes |
| 4. A Revoke 1.7 to 2 s after a stripe was cut off from the ordering group stopped range watches | The stripe was away after 1.5 s, but its leader was healthy for 2 s, and routers took that for keeping up |
| 5. Found by reading: the same at any later time, if no revision had passed since the cut | The replica had the shard's revision, which was all that a router asked for |

**Fix of 1 and 2.** A lone replica may be of a lineage that a restore or recovery has abandoned. Each of those begins an epoch, and the ordering group knows in which each stripe serves.
So beacons carry the epoch, and a router that knows no lineage asks that group's leader (`OpStripeEpoch`). The group names none for a stripe that has yet to report or rejoin.
The router takes no replica if it hears of a later epoch, or of two lineages in one. A majority, or a replica that commits, overrules the answer.

**Fix of 3 to 5.** The mark has a set of excepted stripes, and a stripe is excepted unless it gave proof: a replica has just heard from the ordering group, and has the shard's revision (`OpKeepUp`).
A router asks only stripes whose log has not grown for 0.75 s. One that commits and is away is cut off, so with every stripe committing a Revoke has no mark and no extra read.

Our first try asked once. In the tester's rig, on starved cores, one Revoke of 54 then missed the survivor in under 0.5 s. By reading, a client gives up at the first refusal once its group has long had no leader.
So the router asks again for its whole second, which `TestARevokeWaitsForASurvivorThatRefusesAtFirst` checks.

| Considered, not built | Why not |
|---|---|
| Undo the earlier fix | It brings back a wrong answer for every Revoke beside a survivor |
| Trust a lone replica that reaches the shard's revision | An abandoned lineage can have higher revisions after a restore with a slow clock |
| Ask the ordering group linearizably | Such a read can wait for the very Revoke that needs its answer |
| Ask only stripes that are not healthy | A leader with no quorum can look healthy for 2 s, and is away after 1.5 s |

**Tests.** `TestANewRouterFollowsAStripesLastReplicaThoughAnotherStripeHasNone` (1 to 3) and `TestARevokeStopsNoWatchIfAStripesLastReplicaCannotHearOfIt` (5) fail without the fix.
`TestARevokeIsAtOnceInEachStripeThatHasAReplicaThatKeepsUp` has each pair of states (3 and 4). `TestAStripesLoneReplicaIsReadOnlyInTheEpochThatItsOrderingGroupNames` and
`TestTheOrderingGroupNamesOnlyAnEpochInWhichAStripeServes` cover abandoned lineages. The tester's four cases each failed before the fix and passed after it, in one run each.

**Cost.** Beacons have one more number, and there are two more kinds of read. A Revoke asks dozing stripes too.

**Limits.** A router that cannot reach the survivor, though the Revoke's router could, still waits with its range watches. So does one that starts while the ordering group has no leader, until it has one.
The first is an open bug, since 22ef8551 gave that stripe no revision and kept those watches going. To undo it brings back the wrong answer, and no other fix was tried.
`TestARevokeStopsNoWatchIfAStripesLastReplicaThenFallsSilent` marks it. It pauses the survivor after the Revoke, which a router cannot tell from a cut.
Two lineages with one epoch, such as two foundings, look alike to the ordering group, and so to a router that hears only the abandoned one. That was not tried.

Routers no longer probe for survivors: [a lease ends at one revision in every stripe](../one-revision-for-a-leases-end.md).

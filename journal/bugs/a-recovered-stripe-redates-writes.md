# A recovered stripe gives its last writes new revisions

**Fixed wherever a surviving disk has the revision. Found by** an independent test of the operator's tools.

**How it showed.** A stripe's replica is killed just after it has acknowledged a Lock, the other two disks are lost, and `recover` uses it. With real processes the holder's key went from create revision 6 to 9, past a waiter's 7.
Killed 2 s later, it kept its revision. That run's waiter had given up, so two holders at once were not seen, but they follow from the order.
A swap on the old revision fails. None passes wrongly, by reading: the new revision is above every one issued.

**Cause.** A write's revision reaches the stripe's log with a later entry. `reissue` ran every entry that the survivor only held at a new revision, even if the ordering group still had the directive with the old one.

**Fix.** If the ledger's queue still has the survivor's next directive, the rejoin issues those directives as they were, up to the last that runs an entry which the survivor holds (`followable`).
The stripe then does just what its lost replicas would have, with range deletes and ends of leases in their places and at their revisions. A survivor that holds only the start of a block gets the start of its revisions.
That answers [the earlier objection](stripe-recovery-undoes-a-range-delete.md), that a survivor's entries may not fit the blocks. The claim says which rule applies, so earlier logs replay as they ran.

An old revision on another value would let a swap pass wrongly, which is worse than a new revision. So these still get new ones:

| Entries | Why |
|---|---|
| Of an earlier term than their directive names | A later leader may have replaced them |
| Of a survivor that has not followed a directive of the ledger's epoch | Two recoveries can give the same term to different entries |
| All, if the ordering group is recovered too | Its survivor's last directives may never have been committed, and a later leader may have given other revisions |

**What that left, and why no rule for the recovery alone mends it.** The queue lets go of a directive once a majority of the stripe has logged it, so the case that was first seen remains if the peers ran on.
`TestTwoOrdersOfALocksKeysLeaveTheSameDisks` plays two histories. Three stripes each hold one write, and the third's is refused. They report in one order or the reverse, so key `a` gets revision 2 or 4, and `b` gets 3.
Afterwards the survivor's snapshot, the other stripes' and the ordering group's have the same bytes in both. Once logs are cut, nothing else is left, yet `a` holds the lock in one history and waits in the other.

**Tried, and not kept: a longer record.** Keeping the queue until every replica has logged it makes the marked test pass. But with one replica away it grows with every commit, and it broke both tests of the ordering group's bounds
(`TestLongRangeDeletesDoNotPileUp`, `TestAnOrderingGroupKeepsOnlyAPageOfWhatEveryReplicaHas`). A separate list with a limit was not built at first. It seemed that it would add work to every report and a record to snapshots, and only narrow the case:
at about 23 bytes for a directive, 8 MiB covers some 360,000 commits. No record helps when the ordering group's survivor has missed the directive too, since no disk then has the revision.
A survivor that is behind may also lack the holder's key outright, with the same outcome.

**The second fix: a trail.** The wrong guess was that such a list must keep the newest directives. A replica that dies holds only entries from just after the last directive that it logged, so it needs the oldest.
From cluster version 10 a ledger keeps the directives that have left its queue and that some replica lacks, and stops adding at 64 KiB (`trail.go`). `followable` reads those before the queue.
The two histories above then leave different disks. That test still runs at version 9, where it holds.
So does `TestAnOrderingGroupKeepsOnlyAPageOfWhatEveryReplicaHas`. With my first trail, one long range delete took its snapshot to 8,902,880 bytes, over its bound. So a trail leaves out a delete that does not fit.

**The third fix: stripes vouch for a recovered ordering group.** Its directives were never followed, since its log's end may not have been committed. But a stripe follows only committed directives.
So one that any claimant shares with its ledger proves the log up to there, for every stripe (`provenBy`). A waiter that kept its revision thus vouches for the holder's, which is earlier.
To follow all directives without that proof gave one revision to two writes, in the second seed of `TestARecoveryOfEveryGroupGivesNoRevisionToAnotherWrite`. It adds no record, and applies from cluster version 10.

**Still open.** If the ordering group's survivor has missed the directive too, no disk has the revision. One at the very end of its log can lack a stripe to vouch for it. And a trail that one absent replica has filled has no room for a second that goes later.
With three replicas that needs the first to be back in the majority before it is known to have the whole log; with five, two may simply be down.

**Tests.** `TestARecoveredStripeKeepsTheRevisionsThatItsPeersHadNotLogged`, and with real processes `TestRecoverOfAStripeKeepsTheRevisionOfItsLastWrite`. `TestARecoveredStripeKeepsTheOrderOfALocksKeys` and `TestATrailEndsOnceEveryReplicaHasIt` cover the trail.
`TestALocksKeysKeepTheirOrderIfTheOrderingGroupIsRecoveredToo` and `TestARevisionThatNoStripeVouchesForIsNotKept` cover the third fix.
A throwaway test played 1,500 random histories under both rules, with repeated recoveries, deposed leaders, exclusions, leases and range deletes. No key ever had two values at one revision.
Four ended with other keys. In those the stripe now had a range delete as it was first issued, so it could pass that on when the ordering group was recovered later.

**Cost.** One byte in a claim. The trail encodes each directive once more, and adds a snapshot record of up to 64 KiB for each stripe, or one list of leases more. Its time was not measured.

# A follower with a gap could not leap again

**Found by** the project's own simulation, [earlier](a-second-failover-waited-for-a-gap.md), and left then. An independent reader listed it as open.

**How it showed.** A follower leapt, and fell behind again while its gap was still open. When the quorum needed it once more, no write succeeded until it had been sent all that it had missed since.
On a short disk a gap stays open longest, and that backlog may not fit.

**Cause.** A log has one gap, so a follower that had one ignored the offer of a leap.

**Fix.** A second leap widens the gap. The entries after it are dropped, and fetched again with the rest. The argument is the first leap's: a quorum holds the whole state through the new end, and a follower with a gap was never one of those holders.
The log's format is the same. A leader of an older build offers no second leap, and a follower of one ignores it.

**Tests.** `TestAFailoverDoesNotWaitForWhatAFollowerMissedAfterItsGap` failed in all six seeds without the fix. `TestGaps` widened only 84 gaps in 2,000 seeds, so `TestWidenedGapsAmongAllFaults` aims at that.
It passed 1,000 seeds, with 515 of them. `TestGaps` and `TestTailsAmongAllFaults` passed 2,000 each.

**Cost.** The entries between the two leaps cross the network twice.

**What is left.** If the members have changed since the first leap, it still does not leap again, since a gap stores only one roster. `TestAFailoverAfterAMoveThatWasMissedBehindAGap` shows that.

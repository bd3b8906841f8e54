# A failover waited for a follower that had missed a change of members

**Found by** the design of [the leap](../leaping-over-a-gap.md), which left this case out.

**How it showed.** A follower was away during a move, and another voter died as it returned. No write was committed until it had fetched all that it had missed.

**Cause.** A replica reads its roster from its log, so a change inside a gap would be unknown to it after a restart. It therefore refused the leap.

**Fix.** From cluster version 10, the leader's offer has the roster at the gap's end. The write that opens the gap stores it, and each write repeats it until the gap closes.
The follower counts by that roster at once, as after a snapshot. So it still knows a roster no later than it stores an entry that rests on it.

- **Wrong guess: treat it just like a snapshot's roster.** The members are then unknown until the state reaches that place, so the follower could save no snapshot, and a long gap would fill its disk.
  It now also follows the rosters that its state goes through in the gap.
- **A second bug.** The simulation now compares the roster that each replica would put in a snapshot. In 4 of 1,000 runs, a snapshot that filled a gap reached past a later change, and the replica named the roster before that change
  until its next entries ran. A snapshot of its own at that moment would have kept the wrong members. By reading, any gap could cause that. The roster is now taken at the state's own place.
- **Two mistakes in the new scenario.** It waited for a move that the operator rightly held back, since the follower's disk had stalled. And with a window of 4 KiB on a network that reorders, two learners never caught up with the load, in a run without a leap:
  the leader dropped over 2,000 of each one's rejections as repeats. The scenario now ends with the usual window.

**What remains.** A log from before `finalize` cannot hold the roster, since the last release would ignore it. That includes the log of a follower that has been away since then.

**Tests.** `TestAFailoverAfterAMissedMove`, `TestLeapsOverChangesAmongAllFaults` and `TestAStateHasTheRosterOfItsOwnPlaceAroundAGap`. `TestAFailoverAfterAMissedMoveBeforeFinalize` marks what remains.
The new scenario passed 1,000 seeds with 187 leaps over a change, and `TestGaps` passed 1,000 with 116.
In a single-use test of real replicas in one process, a follower missed 300 MiB and a growth to five. At version 9 the first put waited for all of it, in 2 runs of 2.
At version 10 it was answered when the follower had applied at most 12 of over 340 entries, and that follower's files stayed within 52 MiB.

**Cost.** While such a gap is open, each write to that follower's log also has the roster.

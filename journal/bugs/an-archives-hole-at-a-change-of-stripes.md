# An archive has a hole at a change of stripes

**No lost write or wrong answer found.** **Raised by** a review of the promises that had been weakened, which suspected that the hole hid a bug.

**Why there is one.** A chain of segments is replayed on a full copy with the same stripes, so another number of them begins a new chain.
The old stripes refuse to give changes once they have retired, and never reach a revision after the switch. So the old chain gets no segment that lacks the new stripes' writes.
A full copy by the old layout is refused too, since the ordering group names its edition.

**Checked** by `TestAnArchiveTellsOfItsHoleAtAChangeOfStripes`, which passed with no change to the archive. A client writes while a shard goes from 1 stripe to 2 and 3.
The command logs each gap, and `verify` prints each hole. Both ends of every span, by time and by revision, and its middle revision, have exactly the confirmed writes up to there.
In one run the holes were 4.8 and 5.0 s long. The writes in a hole are in the next full copy, but its moments cannot be restored.

**Not built.** Keeping the chain needs a replay that deals one edition's keys out to another's stripes, and a reader of 22ef8551 could not follow it.

# `recover` overlooked a voter that a survivor's log had

**Found by** `TestRecoverNoticesAVoterThatOnlyALogHas`, which failed 9 of 24 runs on starved cores.

**How it showed.** A replica crashed just after a new member had got its vote. `recover` then went by an old copy of the catalog, and chose that replica's log, though the silent new member could have had later writes.

**Cause.** The command looked at the voters that the replica knew to be committed. After the crash its log had the promotion, but not that it was committed, so the member was a learner again.

**Fix.** A replica also reports the voters with which its log ends, and the command takes either kind as a sign that the catalog has moved on.

**Test.** That test, unchanged, which then passed all 20 runs that ended under the same load. Four more were cut off by our limit on time.

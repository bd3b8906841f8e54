# `finalize` failed if a leader handed over just then

**Found by** `TestEveryReleaseIsUpgradedByAStopOfEveryMachine`, which finalizes a second after a start, when leaders spread over the machines. It failed in one of its first six runs.

**Cause.** The leader raised its own log's format, handed over before its next entry, and then waited 10 s for an entry that no other replica would stamp. That was all the time that the command had for its tries.

**Fix.** It answers as soon as it no longer leads, and the command asks the next leader.

**Test.** None that forces the moment. That test crosses it by chance.

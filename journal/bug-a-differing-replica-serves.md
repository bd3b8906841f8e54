# A replica that differs serves until it is compared

**Found by** a reading of the manual against the brief. **Open.** No test has ever made replicas differ but by writing their files itself.

**How it shows.** A replica whose keys are not its peers' answers reads, and can lead, until the next comparison, 15 to 45 minutes after the last.

**Cause.** Files and frames have checksums, but nothing compares the states in between. It takes a flipped bit in memory, or a bug in applying.

| Option, on paper | Verdict |
|---|---|
| Compare more often | Each comparison hashes the whole shard on every replica, and only shortens the time |
| A running hash of each entry's changes, in heartbeats | Would find a bug in applying within a heartbeat, but not a value that is spoilt as it lies in memory. Not built |
| Have two replicas give every answer | The only way to rule a wrong answer out. It doubles every read, for a fault that the brief does not name |

**Test.** `TestAReplicaThatDiffersAnswersNoClient`, as a known bug.

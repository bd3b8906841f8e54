# Two commands outran a verdict

**Found by** the tests in `conformance/operate/differ_test.go`, which failed now and then on a busy machine.

| How it showed | Cause | Fix |
|---|---|---|
| `move-leader` to a replica that had just been rebuilt failed with "leads instead of", and stalled the shard three times for 0.4 s | The verdict still suspended that replica, since the leader rests for at least 2 s between comparisons. So it won each election, served nothing and handed back | A leader that is asked to hand over to a suspended replica compares at once, and refuses if the verdict stands |
| A write right after `check --trust` got `no leader` | The command returned once the verdict was logged. The leader that logged it then set its data aside, and another suspended replica won the election | The command waits for a leader that serves |

**Not chosen.** No rest after a rebuild. That narrows the first race without closing it, and a replica that came out wrong each time would keep the shard hashing.

**Tests.** `TestAnOutvotedReplicaServesNothingWhileItCannotBeRebuilt` requires the refusal. `TestAReplicaWhoseKeysDifferIsRebuiltUnasked` and `TestAShardWithNoMajorityAnswersNobodyUntilAnOperatorChooses` meet the races in some runs.

# A digest of history

**Problem.** The digest of the keys is told once a second, so it misses a wrong version that is replaced before then, and one in the history that a replica loads. Watches, `prev_kv` and reads of the past served it until the next
comparison, 15 to 45 minutes after the last. If it was compacted first, as it is under Kubernetes, nobody ever learnt that the machine was faulty. [The proof](bugs/a-differing-replica-serves.md) covers some window, but not that one.

**Rule.** A follower tells each leader all the history that it holds, once, as sums over stretches of revisions, from the oldest on. A new store, connection or term starts it over. The leader sums the same stretch of its own,
and a mismatch brings the comparison forward, as a digest of the keys does. A sum takes each change with the version that it replaced, so it also covers what is visible at the compaction revision.

The sum is made of the checksums that versions already have, read from the log of changes in steps that do not hold the writer's lock. Applying an entry does nothing new, and no snapshot or entry changes.
The stretch follows the old fields of the digest's frame. The last release ignores what follows them, and a frame without it is read as before.

| Option | Why not |
|---|---|
| Compare more often | A comparison hashes every value. A large shard cannot do that much oftener, and an idle one would never rest |
| A running sum in the writer, kept for each revision | It costs every write, and memory. A restored store has no common origin with its peers, so what it loaded would stay uncompared |
| Compare after each start or election | A full hash just when a shard is weakest, and it misses a wrong version that is written later |
| Sum through the reader of watches | Built first: 190 ns a change, since it fetches keys and values and checks each key. Headers alone take 28 ns |

**Cost.** `BenchmarkDigestHistory` gave 28 ns a change, in one run on a busy machine, where applying one takes 2.5 µs or more. A follower pays that once and a leader once for each follower, beside the applier.
After an election the held history is summed again, at up to a million changes a second for each follower. A frame grows by at most 30 bytes. Throughput under a flood was not measured.

**What stays.**

| A replica serves on | Why |
|---|---|
| For about a second, and while the shard hashes | [Proved](bugs/a-differing-replica-serves.md): only a peer's word on every answer would end it |
| After a start or an election, a second more for each million changes of history | History must be read once to be compared, and reading it all at once would take a core from a shard that is recovering. This is a choice |
| Until the next round, if the leader has dropped the stretch already | The leader has nothing to compare it with, and nor would a full comparison. The follower stops serving it once it applies that compaction |
| Until the next round, if only its TTL leases differ | **No proof.** Leases change without a revision, so two replicas share no point to compare at but a checkpoint in the log. A sum of the leases' checksums for each recent entry would close it, at a cost to each keep-alive. It was not tried |
| Until the next round, if 64 stretches wait for the leader, or it applies over a second behind the follower | No proof either. The leader does not say what it has judged |

**Tests.** `TestAReplicaWhoseHistoryDiffersIsRebuiltUnasked` gave up after a minute without this, and takes about 3 s with it. `TestADigestOfHistoryShowsAVersionThatWasReplaced`, `TestAStretchThatAStoreLacksIsNotJudged`
and `TestALongHistoryIsDigestedInStretchesOfWholeRevisions` have the edges. `TestReplicasAgree` and `TestComparisonsBesideFaultsAccuseNobody` check that sound replicas' sums agree.
The tests of `keyspace check` spoilt only history, so that the replica would last until they asked. They now spoil a lease's TTL, and ask for it by a renewal.

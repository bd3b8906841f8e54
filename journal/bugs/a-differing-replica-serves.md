# A replica that differs serves until it is compared

**Found by** a reading of the manual against the promises. **Narrowed.** A limit in the manual, since [its proof holds](../nine-limits-checked.md). No test has ever made replicas differ but by writing their files itself.

**How it showed.** A replica whose keys were not its peers' answered reads, and could lead, until the next comparison, 15 to 45 minutes after the last.

**Cause.** Files and frames have checksums, but nothing compared the states in between. It takes a bug in applying, a snapshot of a wrong state, or a flipped bit in memory.

**Fix.** A store keeps the sum of its live versions' hashes, and remembers it for its last 16,384 revisions or more. A restore works it out from what it has loaded, so no format changes. Each follower sends its sum every second, from a loop that
was there, and a leader that had another at that revision starts the full comparison at once. Only that sets data aside, so a wrong digest costs some hashing, with pauses that double.

**Cost.** Up to 512 KiB for each replica. `BenchmarkApply`, three runs each on a very busy machine: an update took 2.4 to 2.9 µs before and 2.6 to 2.8 after, and a create 2.5 to 3.0 and 2.4 to 2.8.
`BenchmarkRestore` gave 1.2 to 1.5 µs before, and 1.6 to 1.7 after.

**Tried, and kept off main: no reply before a follower agrees.** Followers sent their digest after every entry, and the leader held each entry's replies until one matched. One writer's median put on loopback took 2.3, 2.5 and 2.8 ms, against 2.2, 2.2 and 2.8 without:
the noise hides the cost there. It was not run under load or faults. It was dropped for what it is by design:

- Each write takes a second round trip between replicas, and waits for a follower to apply it as well as to save it. With one replica down, renewals would stop with the other's applier.
- A wrong digest would stop the shard.
- It covers only writes' replies. Reads and watches come from one replica's memory.

**A copy had a vote.** An independent test of the digests emptied a replica while one that differed led. It copied the leader, and the two outvoted the sound one, 5 of 5.
The log now notes, in the write that installs a peer's snapshot, that its state is a copy. A comparison that finds all replicas alike clears that, if the checker had applied the snapshot's index when it began.
A replica gives up its data only if more replicas that are no copies agree than differ. Otherwise `check` and `status` say that it is undecided. One that does not say whether it is a copy counts as one.

The source is not noted. A copy of a replica that has since gone wrong could then keep its vote, but chains of copies would have to be followed. A file beside the log was rejected, since it would not be atomic with the snapshot.
The index is in the trailer of each write of the log, where earlier formats read as 0, and is left out while it is 0.
At first it was always written. That byte changed the course of the simulation, and `TestSlowDisksEverywhereMakeNobodySick` called a replica sick at one of its two seeds. Without this change it does so at 2 seeds of 500, which was [a bug of its own](a-waiting-peer-looks-quick.md).
After a snapshot, a growth or a recovery, a difference that arises within up to 45 minutes may need an operator.
A sound replica that falls behind the log of a leader that differs still takes its snapshot.

**Serving after a comparison is fixed.** A replica served on while a peer was down, or no majority agreed. [A verdict in the log](../a-verdict-in-the-log.md) now suspends it, also from sending a snapshot.

**History that differs is found in seconds too.** A later review of the proofs found that its 45 minutes had none. [A digest of history](../a-digest-of-history.md) closes that, and lists what stays.

**Still open.**

| A replica serves on | What it would take |
|---|---|
| For about a second, and for as long as the shard takes to hash | The wait above, and the same before a follower serves a revision |
| Until the next round, if only its TTL leases differ | A sum over leases at each place in the log |

Only two replicas giving every answer rules a wrong one out, and that doubles every read.

**Why no check within one replica can end it.** Let a fault turn a replica's state into one that another history of writes would have left, as a bit that flips just before a checksum is taken does.
That replica is then, byte for byte, a sound replica of the other history. Any rule that stops it from answering by itself also stops the sound one.
So a peer must confirm each answer's content. Serializable reads with the peers down would end, and the router's one copy of the answer could still be spoilt.
Checksums do stop [a fault after the write](what-is-spoilt-in-memory-decides-an-answer.md), which is nearly all of the time that data is exposed.

**Tests.** `TestAReplicaWhoseKeysDifferIsRebuiltUnasked` and `TestADigestShowsOtherKeysAtARecentRevision`. `TestReplicasAgree` and `TestComparisonsBesideFaultsAccuseNobody` check that sound replicas' digests agree.
The tests of `keyspace check` spoil only a TTL lease, or the replica would be rebuilt before they ask. So does `TestAReplicaThatDiffersServesUntilItIsCompared`, which shows the rest, every time.
For copies: `TestACopyOfAReplicaThatDiffersOutvotesNobody`, `TestACopyHasNoVoteUntilAllReplicasWereAlike` and `TestOnlyReplicasThatAnIndependentMajorityBacksMayServe`.

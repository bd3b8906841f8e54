# Half of a striped shard was restored, and it served

**Found by** an independent tester.

**How it showed.** Two of five machines were off during a restore, and returned with their directories. Two stripes had a restored majority, and the third and the ordering group did not. One list had 16 keys from the backup and 4 from later.

**Cause.** Each Raft group decides alone whether its restore counts, and the ordering group takes a restored stripe's new epoch for a recovery's.

**Fix.** If a shard's groups are on different machines, a supervisor lets its restored replicas found their groups only once most of every group waits with the same backup. It records which directories it saw, so that each of those may follow, even after others have begun. A machine that is restored late follows a peer whose group has yet to begin. `status` says what the replicas wait for.

| Rejected | Why |
|---|---|
| Put the backup's name in each group's state and reports | A restore of an older backup runs at the older cluster version, which has neither. And a stripe would already have set its old data aside |
| Keep an old machine with stripes from joining a restore | Misses a restored minority that joins the old catalog, and bars a machine whose groups all have a restored majority |
| Count machines that were founded from the same backup | Those that missed a second restore of it would count |

**Test.** `TestAStripedShardIsRestoredWholeOrNotAtAll`, which also restores the same backup twice.

**Cost.** Such a restore leaves `restoration.json` in the directory, and supervisors have a new call. It cannot mix builds.

## The first fix stranded shards

It kept the replicas from starting at all. An independent tester showed three outages that 22ef8551 did not have. `recover` found no replica with data, when most of a group had started empty or its only replica was restored alone.
And one restored machine kept a shard down, since its peers waited to hear from it.

The replicas now run, and a file named `hold` in each one's directory keeps it only from agreeing on a history. So it answers its peers and `recover`, and the hold goes wherever its files do.
A held replica looks like a founder, so a late machine now asks that the peer whom it follows is one itself.

`TestARestoredShardThatWaitsCanBeRecovered` shows it. The first test required that no process ran, and now requires that the stripe's log has not begun.

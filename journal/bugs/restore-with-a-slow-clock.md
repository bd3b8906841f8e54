# A restore with a clock that was behind issued revisions again

**Found by** the review of [lineages](../one-name-for-each-history.md), which left it open.

**How it showed.** A cluster is restored or recovered at one time, and later restored again with clocks that show an earlier one. It then begins below the abandoned revisions.
A router that had outlived it held its watches for ever, waiting for them.

**Cause.** With no old replica in reach, only the clock says how far the old cluster went.

**Fix.** Two other witnesses are now heard. A restore is refused if the clock is over a minute before the backup, as after a reset. And a router that finds a shard below a revision
that it has had, by a linearizable read, has it jump past that. Every watch then gets the compaction error. Writes of the first quarter of a second may still get old numbers, which that jump compacts.

The first argument was that nothing more is possible. A second reader found that this holds only when nothing but an unchanged backup is left. So two more witnesses are heard:

| Witness | Misses |
|---|---|
| Each machine that restores leaves an empty file in the backup, named by its epoch. One whose clock is over a minute behind such a mark begins an hour past it | Read-only backups, other copies, other backups, and recoveries. A cluster that first served over an hour after its last mark, or a clock that is between the mark and that moment |
| A router saves the first revision that it sees of each epoch, and starts with it as its highest | Routers whose directories are gone too. A restore into the very same epoch |

The hour is there because revisions begin when a shard first has a leader, which is later than the mark. The minute keeps machines of one restore, whose clocks differ a little, from taking each other's marks for an earlier one.

| Option | Verdict |
|---|---|
| Refuse a clock that is behind a mark | If it was the earlier clock that was wrong, the only way on would be to delete the mark, and issue revisions again |
| A mark in the machines' directories | A restore needs new ones |
| Refuse a clock that is behind the build | Adds only a clock that is between a backup and a later build, and most such restores are the first |

**Cost.** A restore writes to the backup's directory, and says so if it cannot. If the clocks of one restore differ by over a minute, its revisions begin an hour ahead for each machine that is behind.

**Still open** if the clocks are between the backup and an earlier restore, and none of the witnesses is left. No fix is possible then: the restore has the same inputs as one that really is the first,
so it begins where that would, and the earlier restore's clock may have been any amount ahead.

**Test.** `TestARestoreWithAClockThatIsBehind` has a restore for each witness alone, and one with none, as a known bug.

## The silent part

With no witness, a client that resumed its watch at an old revision was taken to watch the future, and heard nothing for ever. That client is itself a witness.
A shard that has been restored or recovered now answers "compacted" to a watch that starts over half an epoch ahead, and the client lists again.

- **Half an epoch,** since a history that began one epoch later is less than a whole one ahead once the shard has taken more writes than it had.
- **Not in a shard that was never restored.** It has replaced no history, and etcd lets such a watch wait.
- **Rejected: jumping past that revision,** as for a router's. Any client could then use up a shard's revisions, and end every watch, with one request.

The numbers still go back, as proved above, and a restore into the very same epoch is not noticed. `TestAWatchFromALaterEpochIsCompacted` and the last restore of the test above check the watch.

## One more witness

A continuous backup that followed the earlier restore has its revisions, but `extract` passed on only the time of the archive's end.
It now leaves a mark of the archive's highest epoch in the backup that it makes. `TestAnArchiveTellsOfARestoreWhoseClockWasAhead` shows it.

Rejected: refuse a restore that has no witness until the operator states the time. Every first restore after the loss of all machines is such a one, and if it was the earlier clock that was ahead, the right time does not help.

**An independent review.** The proof is sound: whatever revision a restore picks, an earlier one with a later clock may have begun above it.
A random epoch would make equal revisions unlikely, but not lower ones. A floor that the operator states is one more witness, and helps only an operator who knows it.

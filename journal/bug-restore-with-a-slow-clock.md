# A restore with a clock that was behind issued revisions again

**Found by** the review of [lineages](one-name-for-each-history.md), which left it open.

**How it showed.** A cluster is restored or recovered at one time, and later restored again with clocks that show an earlier one. It then begins below the abandoned revisions.
A router that had outlived it held its watches for ever, waiting for them.

**Cause.** With no old replica in reach, only the clock says how far the old cluster went.

**Fix.** Two other witnesses are now heard. A restore is refused if the clock is over a minute before the backup, as after a reset. And a router that finds a shard below a revision
that it has had, by a linearizable read, has it jump past that. Every watch then gets the compaction error. Writes of the first quarter of a second may still get old numbers, which that jump compacts.

**Still open** if the clocks are between the backup and an earlier restore, and no process of the old cluster is left.

The first argument was that no fix is possible: such a restore has the same inputs as one that really is the first, and a random start would be below the old revisions half of the time.
A second reader found that this holds only when nothing but an unchanged backup is left. Two more witnesses would each cover more, though not every case. Neither is built.

| Witness | Misses |
|---|---|
| A restore marks its starting revision in the backup's directory | Read-only backups, other copies, other backups, and recoveries |
| A router saves its highest revision, which it now has only in memory | Routers whose disks are gone too |

**Test.** `TestARestoreWithAClockThatIsBehind`, whose third restore shows the open case, as a known bug.

# Damaged files went unnoticed until the state that could replace them had gone

**Found by** an independent tester, who emptied each machine's `*.log` files while its replica ran, as a log cleaner would.

**How it showed.** Every replica stayed healthy, and `check` passed. After a clean restart all three had lost every key, which each had held in memory a moment before.

**Cause.** The check of files compared only their names. Nothing read a file unless a peer wanted it. A bad sector, or a file that was replaced by a copy of itself, hid in the same way.

**Fix.** One routine in `wal/verify.go` reads what the log needs, at four times:

| When | What it reads |
|---|---|
| Each second | Each file's size and header, and a segment's last sector, by its name |
| All the time | Every byte, past the page cache, at 2 MiB/s for a whole machine |
| At `keyspace check` | Every byte, at the disk's pace. The command fails and names the file |
| When a replica stops, or closes its log for any reason | The newest files first, for up to 0.5 s |

The mending was there already, for deleted files.

**Wrong guesses.** Sizes alone are not enough: the next write to an emptied segment gives it its length back, as a hole. And a replica that saves the same snapshot again
had relied on a listing to know that it must. Once that read what had been noted, `TestRewritingEntriesAfterARestartKeepsTheSeal` failed, so it checks the files first.

**What is left.** Damage inside an old file of a large replica is found only when the slow pass reaches it, which takes about nine minutes for each GiB on the machine.

**Tests.** `TestDamageToFilesAtRestIsMendedUnasked` and all five cases of `TestACleanStopMendsDamageToEveryReplicasFiles` failed on 22ef8551. `TestAReplicaThatIsAskedReadsItsFiles` covers `check`.

**Cost.** Up to 2 MiB/s of reads on each machine, and up to 0.5 s in a stop. Files leave the page cache, so a restart reads them from the disk. Neither was timed.

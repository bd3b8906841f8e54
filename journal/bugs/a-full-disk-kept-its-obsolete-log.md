# A replica on a full disk could not free its own log

**Found by** the work on [log that is kept for a slow follower](../log-kept-for-a-slow-follower.md), and shown by an independent test of floods.

**How it showed.** After another program had filled its disk, a replica stayed down with 296 MiB of files and a snapshot of 1 MiB.

**Cause.** Dropping segments first takes a write that says so. That write was refused, laid down up to 256 KiB of blanks, and was tried only by a replica that served.

**Fix.** A write with no entries now takes one sector, which the reserve passes. Each write of entries leaves at least one blank sector after it, so there is nearly always room for that one
on a disk with nothing free. A replica that opens its log and finds no room truncates it first. No reserve file is needed.

That alone did not mend the case that showed it: the snapshot there was the founding one, and the log was obsolete only because its keys had been deleted.
So a replica that waits for room also replays its log and saves a snapshot if one is due, and the reserve lets a snapshot take a quarter of what is free.
That failed too. The disk had filled within the 3 s for which compacted history is kept, and with no new entries that time never passed. This snapshot now leaves such history out, as a lean one does.

**Tests.** `TestAReplicaOnAFullDiskFreesItsOwnLog`, `TestAReplicaOnAFullDiskReplacesItsLogWithASmallSnapshot`, `TestLeavingLetsASnapshotTakeAQuarterOfWhatIsLeft`, `TestASnapshotWithoutCompactedHistoryGrowsIntoTheSameState`.

**How it ended.** A snapshot that fitted was still refused if it needed over a quarter of what was free. Merely raising that share would let a snapshot that is too large squeeze
the critical shards' last room every 10 s, for nothing. So a replica on a full disk first encodes its snapshot into a counter. One that frees space and leaves an eighth of what is free is written,
and any other takes no disk at all. `TestALogOnAFullDiskGivesWayToASnapshotThatFits` has both cases, with a log over the real reserve.
A test of a whole replica did not show it: those tests' faults wrap the reserve, which so sees the real disk's free space.

**Cost.** 512 more bytes in each large write, which the next one overwrites. A snapshot on a full disk is encoded twice.

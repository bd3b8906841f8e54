# An older build replayed new entries by its own rules

**Found by** an independent test of upgrades.

**How it showed.** After an upgrade the old program was put back. It opened the logs, every shard was healthy, and a counter that had been acknowledged at 10 was 1.

**Cause.** Only a segment's header names the format, and the new build went on appending to the old build's last segment. Nothing marked the log until that segment ended.

**Fix.** Segments are now format 3. Before the first entry or peer's snapshot goes into an older segment, the log writes that version into the segment's header and syncs it.
Every build reads the newest segment first, so 640632b and 29af93a both refuse by name. Votes, seals and proofs leave the version alone, also when they end a segment,
so a replica that was only tried can go back.

| Option | Verdict |
|---|---|
| Mark the log at the start | The follower on which an upgrade is tried could not go back |
| End the old segment before the first entry | Works, but takes a new file and a write of its own. The header is one sector, which a disk writes whole |
| Trust a header that reads as new | After a failed sync the page cache has the new header and the disk the old one. So each start writes the header again |

**Tests.** `TestOlderBuildsRefuseALogFromItsFirstNewEntry`, with an error at each step and then a power cut, and `TestAnEarlierReleaseTakesALogBackOnlyUntilItHasANewEntry`, with both real releases.

**Cost.** A new log format, with no way back but a backup. The older builds exit with the error, so it is in their supervisor's log, and their `status` says only that the replicas are down.

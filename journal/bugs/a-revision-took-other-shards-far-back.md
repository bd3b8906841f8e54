# `extract --revision` took the other shards from another time

**Found by** an independent tester.

**How it showed.** For a revision from 13 s into a pause of the backup, the restore lacked a Secret that was acknowledged before it. And the flag that an error advised, for one shard that was down, restored 0 of 12 Secrets.

**Cause.** A revision was dated by the segment before it, however long ago that was. The advice left out `--time`, so the quiet shard's last write dated all shards.

**Fix.** A revision whose segment spans over 2.5 s has no time. Another shard is taken only if it had no write in that span, and otherwise the command names both ends, for `--time`. The advice names the time. A named shard that stayed at its revision is taken as late as that time allows. Stamps within half a second count as one moment, where a few milliseconds could cost a shard a whole second.

**Test.** `TestARevisionFromAPauseOfAnArchive`, `TestAnArchiveWhoseShardIsDown`.

**Cost.** Such an extract needs a second flag. No better answer exists, since history has no times and shards share no order.

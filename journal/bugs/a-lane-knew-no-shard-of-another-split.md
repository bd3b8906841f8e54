# A lane could not list a lease's keys after a split elsewhere

**Fixed.**

**Found by** an independent tester.

**How it showed.** A lane served `default` and a shard that was split off it. After a split of `events`, TimeToLive with keys failed there for any lease with a key in the new shard. A restricted client's Revoke was refused too.

**Cause.** That split restarts none of the lane's routers. They looked the new shard up in the file that they had started from, and took an unknown one for one that they should serve.

**Fix.** The latest file says whether a port serves a shard, and which keys that has.

**Test.** `TestALaneListsALeasesKeysAfterASplitOfAShardThatItDoesNotServe`.

**Cost.** Not measured.

# A socket was left unwatched just as its backlog began

**Found by** `TestASocketIsHeldBackOnlyWhileItsPeerLags`, once, on overloaded cores.

**Cause.** A pacer stops watching after five slow steps, and calls a socket held back after five steps of backlog. If the writer ran a step late and the peer read little, the first count ended before the second.

**Fix.** It watches for as long as bytes wait. `TestASocketIsWatchedUntilItsBacklogCounts` failed without that.

**Cost.** A slow socket can be watched for a few more steps. Not timed.

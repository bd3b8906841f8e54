# Idle watches of long keys delayed every watcher

**Found by** an independent test of the guards. Beside 31 watches of 2 MB keys, a bystander's events took 2.5 s and the router 2 GiB.
By reading, it added that a catch-up read of many such keys could pass a link's backlog, and that a stream's 128 waiting requests were in no account.

**Cause.** Requests for changes were bounded in ranges and not in bytes, and the feed sends its ranges with every poll. A request left the port's account when its stream took it.

**Fix.** A bound of more than 512 bytes is widened to its prefix, and the router drops what nobody watches. A catch-up read for one range stays exact, since a revision that is too large for it ends its watchers.
A waiting request is charged to its connection, and the stream reads no further while that holds too much.

**Tests.** `TestLongWatchedKeysMakeNoLongRequests`, `TestWaitingRequestsAreCharged`.

**Cost.** The feed also carries changes to unwatched keys that share 512 bytes with a watched one.

# On stripes, TimeToLive listed a set of keys that the lease never had

**Found by** an independent test of clients.

**How it showed.** A client put the next key on its lease and then deleted the last, so the lease always had one key or two. With no fault, 11 of 10,187 listings had none, and others had three.

**Cause.** Each stripe listed the keys at its own present.

**Fix.** The router takes a revision, as for a Range, and each stripe lists the keys of that revision. They are the lease's live keys that are no newer,
and the versions with the lease that later writes have replaced. That needs only the log since then. If it has over 16,384 versions, the stripe scans all keys, as it does for a large lease.

**Trap.** Stripes that are loading count their revisions apart, and one may never reach another's. So an import's check for a lease's keys now uses `OpMoveTimeToLive`, which takes each stripe as it is.

**Not chosen.** Listing twice until the lists agree. A key can come and go between the two, and a busy lease would never be listed.

**Cost.** One more linearizable read of every stripe for a TimeToLive with keys. An optional field in that read, which is in no log. A replica that does not know it lists its present.

**Tests.** `TestTimeToLiveListsAllStripesAtOneRevision`, which failed in 2 of 4 runs without the fix, and `TestTimeToLiveListsTheKeysOfARevision`.

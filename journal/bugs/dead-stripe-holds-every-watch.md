# A dead stripe held up watches of keys in other stripes

**Found by** the authors of stripes. The manual admitted it.

**How it showed.** All replicas of one stripe died with a change that no router had read. Every watch of the shard then waited, even one of a single key in a live stripe.

**Cause.** A router has one feed for all its watches. While that is late it reads quiet watches by themselves, but together, so one that needed the dead stripe stopped the rest.

**Fix.** Those reads leave out the watches that need a stripe which does not answer, and a catch-up reads for them separately.
A watch of a range must still wait: the missing change has a revision and may be in its range, and nobody alive knows its key.

That fix left progress requests waiting for the feed. Now each of those reads also wakes the streams that have one, and a stream answers it if all its watches of the shard have passed the request's revision.
A stream that also has a watch which needs the dead stripe still waits, as one notice speaks for all its watches.

**The wait that is left is the only right behaviour**, so the manual describes it and the known issues do not. Say that revision R went to a write which only the dead stripe holds.
The ordering group knows how many writes a block has, and no keys. So the live processes are in the same state whether or not R's key is in a watch's range, and must act alike in both cases.
The write may have been acknowledged, and the stripe may return with it.

| Instead of waiting | What breaks, if the key is in the range |
|---|---|
| Deliver later changes, and R when it is known | Revision order. A client that resumes from a later one never gets R |
| Report progress past R | The same gap |
| Drop R, or give it another revision | An acknowledged write, or the revision that its client was told |
| End the watch as compacted | R is not compacted, and the list that follows needs the same stripe |

Only a copy of every write in another group would avoid it, and that group would then carry the load which stripes divide. `recover` ends the wait by dropping the history, and tells every client so.
A watch does not wait for a dead stripe whose changes its router has all read.

**Test.** `TestAWatchOfOneKeyNeedsOnlyItsStripe` in `conformance/etcdapi`. Its current watch and its progress request each fail without their fix. Its resumed one passed either way.

**Cost.** None known.

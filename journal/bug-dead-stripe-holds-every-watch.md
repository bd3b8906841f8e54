# A dead stripe held up watches of keys in other stripes

**Found by** the authors of stripes. The manual admitted it.

**How it showed.** All replicas of one stripe died with a change that no router had read. Every watch of the shard then waited, even one of a single key in a live stripe.

**Cause.** A router has one feed for all its watches. While that is late it reads quiet watches by themselves, but together, so one that needed the dead stripe stopped the rest.

**Fix.** Those reads leave out the watches that need a stripe which does not answer, and a catch-up reads for them separately.
A watch of a range must still wait: the missing change has a revision and may be in its range, and nobody alive knows its key.
A progress request also waits, even on a stream that watches only live stripes' keys, since it is answered by the feed.

**Test.** `TestAWatchOfOneKeyNeedsOnlyItsStripe` in `conformance/etcdapi`. Its current watch fails without the fix. Its resumed one passed either way.

**Cost.** None known.

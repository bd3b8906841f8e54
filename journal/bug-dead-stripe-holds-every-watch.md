# A dead stripe held up watches of keys in other stripes

**Found by** the authors of stripes. The manual admitted it.

**How it showed.** All replicas of one stripe died with a change that no router had read. Every watch of the shard then waited, even one of a single key in a live stripe.

**Cause.** A router has one feed for all its watches. While that is late it reads quiet watches by themselves, but together, so one that needed the dead stripe stopped the rest.

**Fix.** Those reads leave out the watches that need a stripe which does not answer, and a catch-up reads for them separately.
A watch of a range must still wait: the missing change has a revision and may be in its range, and nobody alive knows its key.

That fix left progress requests waiting for the feed. Now each of those reads also wakes the streams that have one, and a stream answers it if all its watches of the shard have passed the request's revision.
A stream that also has a watch which needs the dead stripe still waits, as one notice speaks for all its watches.

**Test.** `TestAWatchOfOneKeyNeedsOnlyItsStripe` in `conformance/etcdapi`. Its current watch and its progress request each fail without their fix. Its resumed one passed either way.

**Cost.** None known.

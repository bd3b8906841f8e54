# An outage of a whole striped shard ended watches that required no leader

**Fixed.** **Found by** a comparison of the guarantees with 22ef8551's, which had gained an exception for stripes.

**Cause.** A watch that [waits for a stripe](../ending-a-watch-that-waits-for-a-stripe.md) ends after 30 s, since other stripes go on storing writes. That timer also ran while the ordering group had no leader, when nothing is stored.

**Fix.** It starts afresh once the shard has a leader. We kept it for a shard that has one, as 22ef8551's manual of stripes promises.

**Test.** `TestAWatchOutlastsAnOutageOfAWholeStripedShard` got `no leader` without the fix. We know of no cost.

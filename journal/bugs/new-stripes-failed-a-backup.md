# A backup failed as a change of stripes began, and blamed a split

**Found by** an independent tester. It is in 22ef8551 too. The backup saved nothing, and said that `events-e1-s0` "was split off".

**Cause.** A backup ends by asking the catalog for shards that it did not know, since keys may have moved to one. New stripes count as shards there, though they serve no key before the switch.

**Fix.** Stripes that do not serve are passed over. Unknown stripes that do serve still fail the backup, which now says so. **Test.** `TestNewStripesThatDoNotServeYetFailNoBackup`. **Cost.** None.

# Restored keys vanished at once, with a lease that was made up

**Found by** an independent tester.

**How it showed.** A lease of an hour was granted, given three keys and revoked while the follower was down. The restore of the revision before the Revoke deleted the keys at once.

**Cause.** A segment has only the leases of its end, and a lease that neither end showed was made up as already due. By reading, one that only the earlier end showed kept its old deadline, though it may have been renewed.

**Fix.** No lease now ends sooner than it could have at that revision. One from the earlier end gets its whole TTL. One from the later end gets the span back, up to its TTL. One that neither shows gets a day, and `extract` names it.

Not built: a record of ended leases in each replica. To survive a restart it would have to be in snapshots, and be compacted with history.

**Test.** `TestARevisionFromAPauseOfAnArchive`, `TestAReplayKeepsALeaseThatMayHaveBeenRenewed`.

**Cost.** Keys of such a lease can outlast their TTL, unless the operator revokes it. If its TTL was over a day, it is shortened.

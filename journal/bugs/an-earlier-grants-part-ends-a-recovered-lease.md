# After `recover`, an earlier grant's part ends a live lease

**Found by** an independent tester.

**How it showed.** A chosen ID had a key in another shard, expired, and was granted again. The striped default shard's ordering group was recovered from a replica that had missed the second grant.
The next keep-alives ended the lease, and deleted its keys in every shard.

**Cause.** Stripes give a lease back without its serial. So the search for parts took the first grant's expired part for this one's.

**Fix.** Stripes do know the revision of a grant. A part now records that too, and `LeaseFacts.Includes` compares the two. An expired part with no such date ends no such lease.
We rejected the survivor's last serial as a bound. It misses a grant that came and went after the survivor's log, and an uncommitted tail would put it above a live part.

**Cost.** Two snapshot records, in cluster version 10. Speed was not measured.

**Test.** `TestALeaseThatStripesGiveBackIsNotEndedByAnEarlierGrantsPart`.

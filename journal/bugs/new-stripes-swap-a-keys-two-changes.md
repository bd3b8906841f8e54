# A second change of stripes lost keys, and revived deleted ones

**Found by** an independent tester, with no fault.

**How it showed.** A Txn deleted a range and put keys in it, as etcd allows. The shard then went from one stripe to two, and to three. 8 of 20 keys were gone, 8 deleted ones were back, and `check` passed, since every replica had the same mistake.

**Cause.** A mirror took any revision that several stripes share for a range delete, which has each key once, and sorted it with an unstable sort. After the first change, an old Txn's events lie in several stripes too.

**Fix.** A stable sort. We went through the list of other unstable sorts, and saw none of changes.

**Test.** `TestJoinedChangesKeepEachKeysOrder`, which failed without it.

**Cost.** A slower sort for large range deletes during a change of stripes. Not timed.

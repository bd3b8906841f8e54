# A range delete had the watchdog end a healthy router

**Found by** an independent tester of heavy loads.

**How it showed.** 400,000 keys were deleted under 3,000 watches of overlapping ranges. About 5 s later the supervisor ended the router.

**Cause.** The feed visited every pair of key and range under the hub's lock, which the router's pulse also takes.

**Fix.** Where keys ascend, each range finds its part by binary search, once lookups key by key have cost as much. Keys in no order can still cost the product. So after 8 million steps the feed leaves the page to catch-up, which matches without the lock.

**Not chosen.** Releasing the lock between slices would keep all the work, and show watchers half a revision.

**Test.** `TestARangeDeleteUnderManyRangesIsMatchedCheaply` and `TestAPageThatIsTooDearToMatchStillArrivesWhole`. `TestMatchingAgreesWithLookingUpEachKey` compares the two ways.

**Cost.** Not measured against 22ef8551. After a page that is too dear, all of the shard's watchers on that router catch up.

**Rerun.** No process ended, in one run.

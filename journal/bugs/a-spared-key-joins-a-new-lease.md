# The key of a revoked lease came back in a split

**Found by** an independent test of this release's own fixes. The fix for [keys that were deleted and listed again](deleted-and-listed-again.md) caused it.

**How it showed.** Behind a split's fence, a lease with a chosen ID was revoked, and the ID granted again. Its old key was then readable, on the new lease: 3 of 3.

**Cause.** Keys behind that fence outlast their lease until the fence goes. They are known only by naming a lease that does not exist, so a new lease with the ID took them over.

**Fix.** While such keys remain, a grant of their ID, or a copy with it, is refused as the keys themselves are. No older log has that kind of fence.

**Cost.** That one ID cannot be granted until the cutover ends or the fence lapses. In fact it was [barred until the purge](a-split-bars-a-revoked-id.md).

**Test.** `TestAKeyThatOutlastsItsLeaseJoinsNoOther`.

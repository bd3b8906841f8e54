# A restore soon after a recovery began below the old revisions

**Found by** an independent test of stripes.

**How it showed.** With 30 stripes, a restore 9 s after the ordering group's recovery began 23 x 2^30 revisions below the old cluster's last.

**Cause.** Revisions follow the clock, at 2^30 a second, and each stripe that rejoined added a second's worth.

**Fix.** A rejoin goes to the revision of the stripe's epoch, or just past the next one if that is later. Always adding 2 was tried first, and failed
`TestRecoverOfStripesMakesClientsRelist`, which wants the jump that the manual describes.

**Test.** `TestRejoiningStripesStayInTheirEpoch`.

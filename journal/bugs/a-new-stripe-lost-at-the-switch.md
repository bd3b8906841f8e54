# A new stripe that was lost at the switch needed a restore

**Fixed for a new stripe, and open for an old one. Found by** [an independent check](../checking-changes-of-stripes-and-leaps.md).

**How it showed.** A new stripe lost two disks after the switch, before it had fetched the last changes. `recover` refused its survivor, though the old stripes still ran with every key.

**Cause.** `recover` refused any mirror, since one whose old stripes have gone may lack keys.

**Fix.** While the file has both editions and the ordering group has switched, `recover` restarts such a stripe as a mirror. It fetches the last changes, and opens.

That alone lost a lease and its six keys in the test. The stripe's first report came from a later epoch, so the ordering group took itself to have lost part of its log, and the stripe for the better judge of leases.
From cluster version 10, a stripe that has followed no directive is simply taken in at its epoch, and is never a judge.

**Still open.** An old stripe that loses most disks in that moment may lack the last changes, and its ordering group no longer takes it back. A new stripe's survivor that had not finished its first copy cannot go on either.
I did not try those. Both still need a backup.

**Test.** `TestANewStripeThatIsLostAtTheSwitchCopiesFromTheOldOnes`. `TestAnOldStripeThatIsRecoveredAfterTheSwitchReachesIt` is marked, for what is left.

**Cost.** Nothing outside a recovery.

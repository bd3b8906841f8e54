# A new stripe that was lost at the switch needed a restore

**Fixed for a new stripe, and open for an old one. Found by** [an independent check](../checking-changes-of-stripes-and-leaps.md).

**How it showed.** A new stripe lost two disks after the switch, before it had fetched the last changes. `recover` refused its survivor, though the old stripes still ran with every key.

**Cause.** `recover` refused any mirror, since one whose old stripes have gone may lack keys.

**Fix.** While the file has both editions and the ordering group has switched, `recover` restarts such a stripe as a mirror. It fetches the last changes, and opens.

That alone lost a lease and its six keys in the test. The stripe's first report came from a later epoch, so the ordering group took itself to have lost part of its log, and the stripe for the better judge of leases.
From cluster version 10, a stripe that has followed no directive is simply taken in at its epoch, and is never a judge.

**A second fix.** That left a survivor which had not finished its first copy, or which a compaction had passed. After the switch a mirror only replayed changes.
It now takes all its usual steps, with the switch for the present. It begins anew only if a source answers `Compacted`, since the shard goes on compacting while the old stripes do not.
By reading, it still cannot open if its copy takes more steps of 2 MiB than there are revisions from its own to the switch.
`TestANewStripeOpensFromASurvivorThatStoppedMidCopy` was marked, and is now an assertion. `TestANewStripeThatIsLostAtTheSwitchCopiesAnewAfterACompaction` failed before, with real processes.

**Still open.** An old stripe that loses most disks in that moment may lack the last changes, and its ordering group no longer takes it back.

**Tried, and failed.** A prototype took such a stripe back at its new epoch, and had it retire at the switch. The marked test then passed. But a range delete that it had missed was undone in that stripe alone, and an acknowledged write that it held was dropped.
Both need the directives that a ledger keeps for a recovery, and the switch discards those. Keeping whole ledgers until every new stripe has opened would mend that, with new snapshot records. It was not built.

**Test.** `TestANewStripeThatIsLostAtTheSwitchCopiesFromTheOldOnes`. `TestAnOldStripeThatIsRecoveredAfterTheSwitchReachesIt` is marked, for what is left.

**Cost.** Nothing outside a recovery.

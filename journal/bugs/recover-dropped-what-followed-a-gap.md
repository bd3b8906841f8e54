# `recover` dropped acknowledged writes that its survivors held between them

**Found by** a reading of the manual, which admitted that a log is kept only as far as its gap.

**How it showed.** The leader died, and a follower that had missed a flood leapt over it to make a majority. A put was acknowledged. The new leader then lost its disk, and the old one came back from a reboot.
`recover` chose the old leader's log, which ended at entry 465, and set the follower's aside. The put was gone, though the follower held it, and was at that moment fetching its gap from the chosen replica.

**Cause.** A replica reports the start of its gap as the end of its log, and the command compared just those figures. It said that *choosing* that replica would lose the later writes, which was as true of choosing the other.

**Fix.** A replica also reports where its gap and its log end. While a survivor has entries that no whole log has, and a whole log covers its gap, the command waits 30 s and then refuses. `--from` overrules that.
Replicas fill gaps without a leader already. In the test the shard then needs no recovery at all: it elects the follower. Otherwise the command names the entries after the gap.

**What cannot be kept.** If no survivor has the gap, the entries after it stay lost. They are requests, and no outcomes. Whether a Txn succeeded depends on the keys that the gap wrote, and so do its revision, and whether it is a resent copy of a write in the gap.
Two gaps can thus give the same survivor's disk and opposite answers to the same client. To run the rest would apply writes that clients were told had failed.

**A failure on the way.** With the wait alone, the command forced the filled log just as the shard elected it, and exited 1. [That is fixed too](recover-failed-though-the-shard-served.md).

**Tests.** `TestARecoveryKeepsWhatFollowsAGapThatASurvivorCanFill`, which loses the put without the fix, and `TestRecoverChoosesNoLogWhileAGapCanBeFilled`.

**Cost.** Such a recovery takes as long as the gap takes to fetch. Replicas of an earlier release do not report their gaps' ends, and are treated as before.

# One full disk kept a shard down after a power cut

**Found by** an independent test of disks.

**How it showed.** All three replicas ran with sound logs, and two waited for the third, which could not open its log with 14 MiB free.

**Cause.** A start writes the last write again in place, and the reserve for critical shards refused that, though it takes no space. Behind that was a second cause:
an unproven replica first tests its disk with a write, and when that failed it closed its log before any peer had asked it anything.

**Fix.** The reserve passes a write that adds at most a sector. A replica whose disk takes no new file of 512 KiB keeps its log open, stays out of Raft,
and answers its peers' questions, which is all that they need of it. It no longer loads its state twice a second either.

**Tests.** `TestAFullDiskKeepsNoShardDownAfterAPowerCut`, `TestLeavingLetsALogRewriteItsEndAndAddASector`. The simulation has a new fault, a crowded disk, which failed 16 times in its default seeds before the fix.

**Cost.** None measured. If the full replica alone holds the longest log, its peers still wait until it has space, since only it could lead.

# A log segment outlived a sweep

**Found by** one failure of `TestTheReplicasFilesLoseTheTextOfDeletedValues`: after the sweep's snapshot, a log segment still had the deleted text.

**Cause.** A segment goes once a snapshot covers all its entries, and a snapshot ends the segment only when it has been saved. An entry that came during the saving
went to the old segment, which then stayed until the next snapshot. In a quiet shard that can be weeks. The test writes four times a second and its snapshot takes milliseconds,
so it nearly always passed. A real shard would nearly always have failed.

Reading found a second cause. Replicas [keep the log for a follower that is away](../a-follower-that-was-away.md), and so kept the text for as long as one was down.

**Fix.** The sweep ends the segment itself, and then wants a snapshot past that segment's last entry. Once that snapshot is due, those segments are no longer kept for an absent follower.
A follower that is away across a sweep which discards text, and for a sixtieth of the gap between sweeps more, may therefore be sent a snapshot.

| Option | Verdict |
|---|---|
| A second snapshot, if the first freed nothing | Writes the whole state twice. Not built |
| End the segment before every snapshot | One more file and directory sync in the log's path each time, where only sweeps gain. Not built |

**Test.** `TestDeletedTextGoesUnderSteadyWritesWithAFollowerAway` has both causes. Before the fix the text was still there after two minutes.
